package io.wharf.tests.differential.combination;

/**
 * Makes a table a member of an erase domain, which gets its earlier erasures as a second set of
 * tombstones. Then erases keys from it and from a copy that has inherited the membership.
 */
final class DomainErasure implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    table.isDomainMember = true;
    script.tables.forEach(other -> declineDomains(script, other, other.name));
    // The domain has the table's name.
    script.addForWharf(
        "CREATE ERASE DOMAIN IF NOT EXISTS %s AS %s"
            .formatted(table.name, table.eraseKey.type().getColumnType()));
    script.addForWharf(
        "ALTER TABLE %1$s SET (erase_key = '%2$s', erase_domain = '%1$s')"
            .formatted(table.name, table.eraseKey.sql()));
    script.addForWharf("ALTER ERASE DOMAIN %1$s ADD ERASURES FROM %1$s".formatted(table.name));
    String copy = script.choices.createName(table.name + "_copy");
    script.add(
        "CREATE TABLE %s AS SELECT %s AS k, count(*) FROM %s GROUP BY 1"
            .formatted(copy, table.eraseKey.sql(), table.name));
    Erasure.addErase(script, table, Erasure.generateKey(script.choices, table));
    script.addForModel(
        "DELETE FROM %s WHERE k::text IN (SELECT key FROM model.tombstones WHERE relation = '%s'::regclass)"
            .formatted(copy, table.name));
    script.add("SELECT * FROM " + copy);
    script.add("DROP TABLE " + copy);
    script.addContentCheck(table);
  }

  /** Lets the table {@code name}, which has the design {@code table}, get a member's keys. */
  static void declineDomains(ScriptBuilder script, TableDesign table, String name) {
    if (!table.isDomainMember && script.tables.stream().anyMatch(other -> other.isDomainMember)) {
      script.addForWharf("ALTER TABLE %s SET (erase_domain = '')".formatted(name));
    }
  }
}
