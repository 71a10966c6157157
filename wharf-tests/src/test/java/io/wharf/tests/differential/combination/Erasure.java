package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.SqlType;
import java.util.List;

/** ERASE of constants, or of the keys that a query returns. */
final class Erasure implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    if (choices.nextChance(60)) {
      script.addForWharf(formatDeclaration(table));
    }
    addErase(
        script,
        table,
        choices.nextChance(30)
            ? "SELECT %s FROM %s WHERE id %% 97 = %d"
                .formatted(table.eraseKey.sql(), script.pickTable().name, choices.nextInt(10))
            : String.join(", ", choices.generateList(2, () -> generateKey(choices, table))));
    script.addContentCheck(table);
  }

  /** {@code keys} is a query or a list of literals. */
  static void addErase(ScriptBuilder script, TableDesign table, String keys) {
    String query = keys.startsWith("SELECT") ? keys : "SELECT unnest(ARRAY[" + keys + "])";
    script.add(
        script
            .createStatement(
                table.isDomainMember
                    ? "ERASE FROM DOMAIN %s WHERE VALUE IN (%s)".formatted(table.name, keys)
                    : "ERASE FROM %s WHERE %s IN (%s)"
                        .formatted(table.name, table.eraseKey.sql(), keys))
            .withModel(
                "CALL model.erase_query('%s', '%s')"
                    .formatted(table.name, query.replace("'", "''")))
            // The table may have no erase key yet.
            .allowRefusals(List.of("55000")));
    script.recordErasure();
  }

  static String generateKey(Choices choices, TableDesign table) {
    SqlType type = table.eraseKey.type();
    return type.formatLiteral(choices.pickElement(type.listOrdinaryValues()));
  }

  static String formatDeclaration(TableDesign table) {
    return "ALTER TABLE %s SET (erase_key = '%s')".formatted(table.name, table.eraseKey.sql());
  }
}
