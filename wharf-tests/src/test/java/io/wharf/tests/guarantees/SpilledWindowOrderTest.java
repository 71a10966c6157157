package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window without ORDER BY sees the order of its input even if it spills. */
class SpilledWindowOrderTest extends InProcessClusterTest {
  private static final String SERIES =
      "SELECT id, md5(id::text) AS note FROM generate_series(1, 400000) id";

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM notes ORDER BY id", SERIES})
  void followsOrderOfInput(String input) {
    String userName = "user_" + getSchemaName();
    first.execute(
        "CREATE TABLE notes AS " + SERIES,
        "CREATE USER %s; ALTER USER %1$s SET wharf.max_memory = '24MB'".formatted(userName),
        "GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON notes TO %2$s"
            .formatted(getSchemaName(), userName));
    SqlClient limited =
        cluster.connect(0, "user=%s&currentSchema=%s".formatted(userName, getSchemaName()));

    assertThat(
            limited.query(
                """
                SELECT count(*) FILTER (WHERE previous <> id - 1 OR running_count <> id), count(note)
                FROM (SELECT *, lag(id) OVER () AS previous,
                        count(*) OVER (ROWS UNBOUNDED PRECEDING) AS running_count
                      FROM (%s) ordered) numbered
                """
                    .formatted(input)))
        .isEqualTo("0 400000");
  }
}
