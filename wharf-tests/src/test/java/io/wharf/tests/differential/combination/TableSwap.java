package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;
import java.util.List;

/** Replaces a table as dbt does. The new one has further rows, which may have erased keys. */
final class TableSwap implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    String copy = table.name + "__dbt_tmp";
    String backup = table.name + "__dbt_backup";
    script.drawTraits(table, List.of(new LayoutTrait(), new IndexTrait(), new EraseKeyTrait()));
    script.add(
        script
            .createStatement(
                "CREATE TABLE %s%s AS TABLE %s".formatted(copy, table.formatOptions(), table.name))
            .withModel(
                "CREATE TABLE %1$s AS TABLE %2$s%3$s; CALL model.record_copy('%1$s', '%2$s')"
                    .formatted(copy, table.name, table.formatModelSetUp(copy))));
    DomainErasure.declineDomains(script, table, copy);
    if (table.isDomainMember) {
      script.addForModel("CALL model.repeat_erasures('%s', '%s')".formatted(copy, table.name));
    }
    script.add(
        "INSERT INTO %s (%s) %s"
            .formatted(
                copy,
                Column.formatList(Table.COLUMNS),
                BulkInsert.generateRows(script.choices, table, Table.COLUMNS)));
    script.add("BEGIN");
    script.add("ALTER TABLE %s RENAME TO %s".formatted(table.name, backup));
    String rename = "ALTER TABLE %s RENAME TO %s".formatted(copy, table.name);
    script.add(
        script
            .createStatement(rename)
            .withModel(
                "%s; CALL model.repeat_erasures('%s', '%s')"
                    .formatted(rename, table.name, backup)));
    script.add("COMMIT");
    script.add("DROP TABLE IF EXISTS " + backup + " CASCADE");
    script.recordReplacement();
    table.formerNames.clear();
    FileLoad.repeatLoads(script, table);
    script.addContentCheck(table);
  }
}
