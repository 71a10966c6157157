package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The role setting {@code wharf.max_run_time}. The queries would run for hours without it. */
class RunTimeLimitTest extends InProcessClusterTest {
  private static final String ENDLESS_ROWS =
      "SELECT md5(i::text) FROM generate_series(1, 100000000000) i";
  private static final String ENDLESS_QUERY = "SELECT max(h) FROM (" + ENDLESS_ROWS + ") s (h)";

  @Test
  void userCannotRaiseOrEvadeLimit() {
    first.execute("CREATE USER limited", "CREATE ROLE unlimited", "GRANT unlimited TO limited");
    SqlClient user = cluster.connect(1, "user=limited");
    first.execute("ALTER USER limited SET wharf.max_run_time = '2s'");

    assertThat(user.tryExecute("ALTER USER limited SET wharf.max_run_time = '1h'"))
        .isEqualTo("42501");
    assertThat(user.tryExecute("ALTER USER limited RESET wharf.max_run_time")).isEqualTo("42501");
    assertThat(user.tryExecute("SET wharf.max_run_time = '1h'")).isNotEqualTo(SqlClient.SUCCESS);
    user.execute("ALTER USER limited RESET ALL", "SET statement_timeout = 0", "SET ROLE unlimited");

    assertThatThrownBy(() -> user.query(ENDLESS_QUERY))
        .hasMessageContainingAll("57014", "wharf.max_run_time of 2000 ms");
    assertThat(user.query("SELECT 1")).isEqualTo("1");
  }

  @Test
  void fetchesOfCursorCountTogether() {
    first.execute("CREATE USER fetcher", "ALTER USER fetcher SET wharf.max_run_time = '2s'");
    SqlClient user = cluster.connect(0, "user=fetcher");
    user.execute(
        "SET wharf.result_spool_limit = 0", "BEGIN", "DECLARE c CURSOR FOR " + ENDLESS_ROWS);

    assertThatThrownBy(
            () -> {
              while (true) {
                user.execute("MOVE 100000 IN c");
              }
            })
        .hasMessageContainingAll("57014", "wharf.max_run_time");
  }

  @Test
  void refusesInvalidLimit() {
    first.execute("CREATE USER mistyped");

    assertThatThrownBy(() -> first.execute("ALTER USER mistyped SET wharf.max_run_time = 'soon'"))
        .hasMessageContainingAll("22023", "wharf.max_run_time", "soon");
  }
}
