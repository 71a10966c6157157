package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each promised audit record exists, and no failure stops the history. */
class AuditCompletenessTest extends InProcessClusterTest {
  @Test
  void historyContinuesAfterLogRefusesFlush() {
    first.execute("CREATE USER survivor");
    cluster.connect(0, "user=survivor");
    cluster.setInterceptor(
        call -> {
          if (call.appendsToLog()) {
            String entry = new String((byte[]) call.arguments().get(1), ISO_8859_1);
            if (entry.contains("RECORD HISTORY") && !entry.contains("IO_ERROR")) {
              throw new IOException("the store is down");
            }
          }
          return call.action().call();
        });
    assertThatThrownBy(cluster::flushHistory).hasMessageContaining("could not be logged");
    cluster.removeInterceptor();

    assertThat(listEvents("survivor")).containsExactly("login succeeded null");
  }

  @Test
  void overrideDoesNotReplaceCategoryOfWrite() {
    first.execute("CREATE USER hider; CREATE SCHEMA hider AUTHORIZATION hider");
    cluster
        .connect(1, "user=hider")
        .execute(
            "CREATE TABLE hider.t (id bigint)",
            "SET wharf.ignore_erasures = on",
            "GRANT SELECT ON hider.t TO PUBLIC");

    assertThat(
            first.queryRows(
                "SELECT category FROM system.audit_log WHERE user_name = 'hider' AND action = 'GRANT'"))
        .containsExactlyInAnyOrder("access", "override");
  }

  @Test
  void recordsOverridesAndDenialsOfOrdinaryUser() {
    first.execute("CREATE USER keeper; CREATE SCHEMA keeper AUTHORIZATION keeper");
    SqlClient keeper = cluster.connect(1, "user=keeper");
    keeper.execute(
        "CREATE TABLE keeper.t (id bigint) WITH (erase_key = 'id')",
        "ERASE FROM keeper.t WHERE id = 1",
        "SET wharf.ignore_erasures = on",
        "DROP TABLE keeper.t",
        "RESET wharf.ignore_erasures",
        "PREPARE signal(int) AS SELECT pg_cancel_backend($1)",
        "EXECUTE signal(1)");
    assertThat(keeper.tryExecute("SET ROLE wharf")).isEqualTo("42501");

    assertThat(listEvents("keeper"))
        .contains("override committed null", "override started null", "denial failed 42501");
  }

  @Test
  void recordsLoginThatIsRefusedAfterAuthenticationAsFailed() {
    first.execute("CREATE USER limited CONNECTION LIMIT 0");
    assertThatThrownBy(() -> cluster.connect(1, "user=limited")).hasMessageContaining("53300");

    assertThat(listEvents("limited")).containsExactly("login failed 53300");
  }

  private List<String> listEvents(String userName) {
    cluster.flushHistory();
    return first.queryRows(
        "SELECT category, outcome, sqlstate FROM system.audit_log WHERE user_name = '%s'"
            .formatted(userName));
  }
}
