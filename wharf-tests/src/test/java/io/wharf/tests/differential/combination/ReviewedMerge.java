package io.wharf.tests.differential.combination;

import java.util.List;

/** A MERGE, a change or a compaction of its files, and queries of the changes around them. */
final class ReviewedMerge implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.add(ShapeExpander.expandAny(script, Correction.UPSERT, table.name));
    script.addMark();
    script.add(Correction.generateChange(script, table));
    if (script.choices.nextChance(60)) {
      script.addForWharf("OPTIMIZE " + table.name);
    }
    script.addMark();
    int lastMark = script.getLastMark();
    for (int firstMark : List.of(lastMark - 2, lastMark - 1, lastMark - 1, lastMark - 1)) {
      ChangeFeed.addQuery(script, table.name, List.of(firstMark, lastMark));
    }
  }
}
