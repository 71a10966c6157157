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
    SqlType type = table.eraseKey.type();
    String key = table.eraseKey.sql();
    String constants =
        String.join(
            ", ",
            choices.generateList(
                2, () -> type.formatLiteral(choices.pickElement(type.listOrdinaryValues()))));
    String query =
        "SELECT %s FROM %s WHERE id %% 97 = %d"
            .formatted(key, script.pickTable().name, choices.nextInt(10));
    boolean usesQuery = choices.nextChance(30);
    if (choices.nextChance(60)) {
      script.addForWharf("ALTER TABLE %s SET (erase_key = '%s')".formatted(table.name, key));
    }
    script.add(
        script
            .createStatement(
                "ERASE FROM %s WHERE %s IN (%s)"
                    .formatted(table.name, key, usesQuery ? query : constants))
            .withModel(
                "CALL model.erase_query('%s', '%s')"
                    .formatted(
                        table.name,
                        (usesQuery ? query : "SELECT unnest(ARRAY[" + constants + "])")
                            .replace("'", "''")))
            // The table may have no erase key yet.
            .allowRefusals(List.of("55000")));
    script.recordErasure();
    script.addContentCheck(table);
  }
}
