package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;
import java.util.List;
import java.util.stream.Stream;

/** A unique key. Like a deferrable constraint, it is checked at the end of each statement. */
final class UniqueKeyTrait implements TableTrait {
  private static final String OPTION_PREFIX = "unique_key = '";

  /** Returns no columns if {@code table} was designed without a unique key. */
  static List<Column> listKeyColumns(TableDesign table) {
    List<String> names =
        table.options.stream()
            .filter(option -> option.startsWith(OPTION_PREFIX))
            .flatMap(
                option ->
                    Stream.of(
                        option.substring(OPTION_PREFIX.length(), option.length() - 1).split(", ")))
            .toList();
    return Table.COLUMNS.stream().filter(column -> names.contains(column.sql())).toList();
  }

  @Override
  public void apply(TableDesign table, ScriptBuilder script) {
    Choices choices = script.choices;
    if (choices.nextChance(30)) {
      String columns = choices.pickText("id", "id, t", "i, id", "id, d, u");
      table.options.add(OPTION_PREFIX + columns + "'");
      table.modelStatements.add("ALTER TABLE $TABLE ADD UNIQUE (" + columns + ") DEFERRABLE");
    }
  }
}
