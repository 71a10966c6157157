package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** Adds, drops, renames, widens or replaces columns. */
final class SchemaChange implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    int form = choices.nextInt(10);
    if (form < 2) {
      // Older files, indexes and cached plans know the column by its former name.
      String column = script.pickColumn().sql();
      String newName = choices.createName("former");
      script.add(
          "ALTER TABLE %1$s RENAME %2$s TO %3$s; ALTER TABLE %1$s RENAME %3$s TO %2$s"
              .formatted(table.name, column, newName));
      table.formerNames.put(column, newName);
    } else if (form < 8) {
      Stream.of(script.changes.generateAlteration(table.toTable(table.name)).split("; "))
          .forEach(script::add);
    } else {
      // Queries then read a column that the older files lack.
      SqlType type = SqlType.fromLetter(choices.pickElement(List.of('f', 'y', 'm', 'v')));
      script.add(
          script
              .createStatement(
                  "ALTER TABLE %1$s DROP %2$c, ADD %2$c %3$s DEFAULT %4$s"
                      .formatted(
                          table.name,
                          type.letter,
                          type.getColumnType(),
                          type.formatLiteral(type.listOrdinaryValues().get(2))))
              .allowRefusals(List.of("2BP01")));
    }
    script.addContentCheck(table);
  }
}
