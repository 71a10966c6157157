package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The size of a log entry follows from what it changes, and every coordinator can apply it. */
class LargeEntryTest extends InProcessClusterTest {
  private static final int NAME_COUNT = 100;

  @Test
  void grantNamesEachGranteeOnceForEachTable() throws IOException {
    first.execute(
        joinNames("CREATE ROLE reader_%d", ";"), joinNames("CREATE TABLE t%d (id int)", ";"));

    int entryBytes =
        measureEntry(
            "GRANT SELECT ON ALL TABLES IN SCHEMA %s TO %s"
                .formatted(getSchemaName(), joinNames("reader_%d", ",")));

    assertThat(entryBytes).isLessThan(15 * NAME_COUNT * NAME_COUNT);
    cluster.writeCheckpoint();
    cluster.restartCoordinators();
    assertThat(
            connect(1)
                .queryLong("SELECT count(*) FROM system.privileges WHERE grantee LIKE 'reader%'"))
        .isEqualTo(NAME_COUNT * NAME_COUNT);
  }

  @Test
  void dropOwnedLogsOneRevocationForEachObject() {
    String names = joinNames("former_%d", ",");
    first.execute(
        joinNames("CREATE ROLE former_%d", ";"),
        joinNames("CREATE TABLE t%d (id int)", ";"),
        "GRANT SELECT ON ALL TABLES IN SCHEMA %s TO %s".formatted(getSchemaName(), names));

    assertThat(measureEntry("DROP OWNED BY " + names)).isLessThan(15 * NAME_COUNT * NAME_COUNT);
    assertThat(
            second.queryLong("SELECT count(*) FROM system.privileges WHERE grantee LIKE 'former%'"))
        .isZero();
  }

  @Test
  void membershipGrantStoresEachRoleOnce() {
    first.execute(joinNames("CREATE ROLE team_%d", ";"), joinNames("CREATE ROLE member_%d", ";"));

    int entryBytes =
        measureEntry(
            "GRANT %s TO %s WITH ADMIN OPTION"
                .formatted(joinNames("team_%d", ","), joinNames("member_%d", ",")));

    assertThat(entryBytes).isLessThan(30 * NAME_COUNT * NAME_COUNT);
    assertThat(
            second.queryLong(
                "SELECT count(*) FROM system.role_members WHERE admin_option AND role_name LIKE 'team%'"))
        .isEqualTo(NAME_COUNT * NAME_COUNT);
  }

  @Test
  void repeatedNamesMakeOneChange() {
    first.execute("CREATE ROLE u");
    String roles = String.join(",", Collections.nCopies(20, "u"));
    String schemas = String.join(",", Collections.nCopies(20, getSchemaName()));

    assertThat(
            measureEntry(
                "ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s GRANT SELECT ON TABLES TO %s"
                    .formatted(roles, schemas, roles)))
        .isLessThan(20_000);
  }

  @Test
  void refusesNamesThatOutliveTheirTables() {
    String name = "n".repeat(1025);
    createTable(1);
    assertThat(first.tryExecute("CREATE TABLE " + name + " (id int)")).isEqualTo("54000");
    assertThat(first.tryExecute("ALTER TABLE t RENAME TO " + name)).isEqualTo("54000");
    assertThat(first.tryExecute("CREATE SCHEMA " + name)).isEqualTo("54000");
  }

  @Test
  void followerReadsLargeEntryFromStore() {
    List<InProcessCluster.StoreCall> calls = recordCalls();
    first.execute(joinNames("CREATE VIEW v%d AS SELECT '" + "c".repeat(60_000) + "' AS text", ";"));

    for (SqlClient client : List.of(first, second)) {
      assertThat(client.queryLong("SELECT length(text) FROM v99")).isEqualTo(60_000);
    }
    InProcessCluster.StoreCall append =
        calls.stream().filter(call -> measureAppend(call) > 5 << 20).findFirst().orElseThrow();
    assertThat(calls)
        .anyMatch(
            call ->
                call.objectName().equals(append.objectName())
                    && !call.nodeName().equals(append.nodeName()));
  }

  private int measureEntry(String statement) {
    List<InProcessCluster.StoreCall> calls = recordCalls();
    first.execute(statement);
    return calls.stream().mapToInt(LargeEntryTest::measureAppend).max().orElseThrow();
  }

  private List<InProcessCluster.StoreCall> recordCalls() {
    List<InProcessCluster.StoreCall> calls = new CopyOnWriteArrayList<>();
    cluster.setInterceptor(
        call -> {
          calls.add(call);
          return call.action().call();
        });
    return calls;
  }

  private static int measureAppend(InProcessCluster.StoreCall call) {
    return call.appendsToLog() ? ((byte[]) call.arguments().get(1)).length : 0;
  }

  private static String joinNames(String format, String separator) {
    return IntStream.range(0, NAME_COUNT)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }
}
