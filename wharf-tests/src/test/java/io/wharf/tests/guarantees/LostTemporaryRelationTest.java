package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name of a temporary relation refers to a permanent one only after its own session's DROP. */
class LostTemporaryRelationTest extends InProcessClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"TABLE", "VIEW"})
  void endsSessionWhoseRelationTheLeaderDropped(String kind) {
    createTable(3);
    second.execute("CREATE TEMPORARY %s t AS SELECT 1 AS id".formatted(kind));
    String schemaName = second.query("SELECT (current_schemas(true))[1]");
    CommitService commits = cluster.getCommits();
    Snapshot snapshot = commits.getFreshSnapshot();
    Change[] drops = snapshot.planRelationDrops(schemaName::equals).toArray(Change[]::new);
    commits.commit(CommitRequest.of(snapshot.getSequence(), "DROP TABLE", drops), Duration.ZERO);

    assertThat(second.tryExecute("DELETE FROM t")).isEqualTo("57P01");
    assertDurableResult("SELECT count(*) FROM t", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "DISCARD TEMP", "ALTER TABLE t RENAME TO u"})
  void sessionMayRemoveItsOwnTable(String statement) {
    createTable(3);
    second.execute(
        "CREATE TEMPORARY TABLE t AS SELECT 1 AS id",
        "BEGIN",
        "DROP TABLE t",
        "ROLLBACK",
        statement);

    assertThat(second.query("SELECT count(*) FROM t")).isEqualTo("3");
  }
}
