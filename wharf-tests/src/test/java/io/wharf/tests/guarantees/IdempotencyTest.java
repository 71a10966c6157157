package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idempotency keys, their resolution, and the versions that statements report. */
class IdempotencyTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 1";

  @BeforeEach
  void createThreeRows() {
    createTable(3);
  }

  @Test
  void reportsSnapshotAndCommitThatTimeTravelConfirms() throws SQLException {
    assertThat(collectNotices(ROWS)).isEmpty();
    first.execute("SET wharf.report_versions = on", setKey());
    List<String> notices = collectNotices(INCREMENT);
    long sequence =
        first.queryLong(
            "SELECT sequence FROM system.commits WHERE idempotency_key = '%s'"
                .formatted(getSchemaName()));

    assertThat(notices).hasSize(2).endsWith("commit " + sequence + " position 0");
    String valueAt = "SELECT v FROM t FOR VERSION AS OF %s WHERE id = 1";
    assertThat(first.query(valueAt.replace("%s", notices.getFirst().replace("snapshot ", ""))))
        .isEqualTo("0");
    assertThat(first.query(valueAt.replace("%s", Long.toString(sequence)))).isEqualTo("1");
    assertThat(second.query(resolveKey())).isEqualTo("t " + sequence + " 0 UPDATE 1 1");
    assertThat(collectNotices("DELETE FROM t WHERE id = 9"))
        .singleElement()
        .asString()
        .startsWith("snapshot ");
    first.execute(setKey());
    assertThat(collectNotices(INCREMENT)).contains(notices.getLast());
  }

  @Test
  void keyResolvedAsNotCommittedRefusesRunningAndLaterWrites() {
    first.execute(setKey(), "BEGIN", INCREMENT);
    assertThat(second.query(resolveKey())).isEqualTo("f null null null null");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    first.execute(setKey());
    assertThat(first.tryExecute(INCREMENT)).isEqualTo("55000");
    assertThat(first.query(resolveKey())).isEqualTo("f null null null null");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  private String setKey() {
    return "SET wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }

  private String resolveKey() {
    return "RESOLVE IDEMPOTENCY KEY '%s'".formatted(getSchemaName());
  }

  private List<String> collectNotices(String sql) throws SQLException {
    try (Statement statement = first.getConnection().createStatement()) {
      statement.execute(sql);
      return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .toList();
    }
  }
}
