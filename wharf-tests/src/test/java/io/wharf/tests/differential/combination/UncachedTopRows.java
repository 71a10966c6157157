package io.wharf.tests.differential.combination;

/** A top-N with many columns, of files that no statement has read yet. */
final class UncachedTopRows implements Operation {
  /** The sort keys include every column, so that tied rows are equal. */
  private static final String SHAPES =
      """
      SELECT a.id, a.u, a.w, a.p, a.l FROM $A ORDER BY 1 DESC, 2, 3, 4, 5 LIMIT 5 OFFSET 2
      SELECT a.i, a.id, a.d, a.m, a.y FROM $A WHERE $FILTER_a ORDER BY 1, 2, 3, 4, 5 LIMIT 9
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    BulkInsert.addInsert(script, table);
    script.add(ShapeExpander.expandAny(script, SHAPES, table.name));
  }
}
