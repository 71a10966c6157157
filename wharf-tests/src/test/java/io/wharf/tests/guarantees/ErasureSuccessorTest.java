package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The relations that must not get the erasures of another table at a commit. */
class ErasureSuccessorTest extends InProcessClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heirJoinsDomainOnlyByRepeatingErasuresOfMember(boolean takesReservedName) {
    String heir = takesReservedName ? "t" : "heir";
    createErasedTable();
    first.execute(
        "CREATE ERASE DOMAIN %s AS integer".formatted(getSchemaName()),
        "ERASE FROM DOMAIN %s WHERE VALUE = 2".formatted(getSchemaName()),
        "ALTER TABLE t RENAME TO old");
    String repetition = "ERASE FROM %s LIKE old".formatted(heir);
    String[] statements = {
      "BEGIN",
      "CREATE TABLE %s WITH (erase_key = 'id') AS TABLE old".formatted(heir),
      repetition,
      "ALTER TABLE old SET (erase_domain = '%s')".formatted(getSchemaName())
    };
    String ending = takesReservedName ? "SELECT 1" : "DROP TABLE old";

    first.execute(statements);
    first.execute(ending);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    assertThat(second.query("SELECT id FROM old ORDER BY id")).isEqualTo("2, 3");

    first.execute(statements);
    first.execute(repetition, ending, "COMMIT");
    assertThat(second.query("SELECT id FROM " + heir)).isEqualTo("3");
  }

  @Test
  void storedViewCannotTakeNameOfErasedTable() {
    createErasedTable();
    first.execute(
        "CREATE MATERIALIZED VIEW v AS SELECT generate_series(1, 3) AS id",
        "BEGIN",
        "ALTER TABLE t RENAME TO old",
        "ALTER MATERIALIZED VIEW v RENAME TO t");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    first.execute("ERASE FROM t WHERE id = 2");
    assertDurableResult("SELECT id FROM t", "3");
  }

  private void createErasedTable() {
    first.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id",
        "ERASE FROM t WHERE id = 1");
  }
}
