package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;

/** Lays new files out by one column, and changes them through joins with keys of other types. */
final class PrunedJoin implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    Column key =
        script.choices.pickElement(
            Table.COLUMNS.stream().filter(column -> column.sql().matches("[silnwodpz]")).toList());
    script.addForWharf(
        "ALTER TABLE %1$s SET (partitioning = 'bucket(%2$s, 5)', sorted_by = '%2$s', index_columns = '%2$s')"
            .formatted(table.name, key.sql()));
    BulkInsert.addInsert(script, table);
    for (int count = 0; count < 5; count++) {
      char letter = script.queries.expressions.pickFamilyMember(key.type()).letter;
      script.add(
          ShapeExpander.expandAny(
              script,
              "UPDATE $A SET m = {m} WHERE a.%s IN (SELECT b.%c FROM $B WHERE b.id < 4)"
                  .formatted(key.sql(), letter),
              table.name));
    }
  }
}
