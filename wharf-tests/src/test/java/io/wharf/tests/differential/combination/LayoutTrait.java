package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Table;

/** Partitioning, order, file size and compaction. */
final class LayoutTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, ScriptBuilder script) {
    Choices choices = script.choices;
    if (choices.nextChance(40)) {
      String column = script.pickKeyColumn().sql();
      table.options.add(
          choices.nextChance(50) && !column.matches("[brfv]")
              ? "partitioning = 'bucket(%s, %d)'".formatted(column, 2 + choices.nextInt(4))
              : Table.generatePartitioning(choices));
    }
    if (choices.nextChance(50)) {
      table.options.add("sorted_by = '" + script.pickKeyColumn().sql() + "'");
    }
    if (choices.nextChance(40)) {
      table.options.add("target_file_rows = " + (1 + table.rowCount / (2 + choices.nextInt(10))));
    }
    table.options.add("auto_compaction = " + choices.nextChance(30));
  }
}
