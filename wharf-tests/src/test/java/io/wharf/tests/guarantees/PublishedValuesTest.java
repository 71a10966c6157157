package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.table.TableState;
import io.wharf.table.format.FileCodec;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog refuses a table that its readers would misread, until the remedy that it names. */
class PublishedValuesTest extends ExternalFileTestBase {
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"timestamp, '2026-03-01'::timestamp_ms", "integer, 200::utinyint"})
  void publishesMisreadTypeOnlyAfterRewrite(String type, String value) throws IOException {
    writeFile("a.parquet", "SELECT " + value + " AS v");
    client.execute(
        "CREATE TABLE t (v " + type + ") WITH (auto_compaction = false)", formatAddFiles(""));

    assertThat(loadPublishedTable()).contains("run OPTIMIZE");
    client.execute("OPTIMIZE t");
    assertThat(loadPublishedTable()).contains("current-snapshot-id");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"time, '24:00'::time, false", "time[], ['24:00'::time], true"})
  void refusesAdoptedEndOfDayThatNoPublishedBoundShows(String type, String value, boolean hasBounds)
      throws IOException {
    Path file = writeFile("a.parquet", "SELECT " + value + " AS v");
    if (!hasBounds) {
      editFooter(file, footer -> getFirstChunk(footer).unsetStatistics());
    }
    client.execute(
        "CREATE TABLE t (v " + type + ") WITH (auto_compaction = false)", formatAddFiles(""));

    assertThat(loadPublishedTable()).contains("statusCode=400", "cannot publish", "run OPTIMIZE");
    client.execute("OPTIMIZE t");
    assertThat(loadPublishedTable()).contains("cannot publish", "UPDATE those rows");
  }

  @ParameterizedTest
  @CsvSource({"timestamp_ms, a column type that Iceberg lacks", "timestamp, current-snapshot-id"})
  void checksTypesOfFileThatEarlierReleaseAdopted(String storedType, String expectedReply)
      throws IOException {
    writeFile("a.parquet", "SELECT '2026-03-01'::" + storedType + " AS v, ['1:00'::time] AS times");
    client.execute(
        "CREATE TABLE t (v timestamp, times time[]) WITH (auto_compaction = false)",
        formatAddFiles(""));
    CommitService commits = cluster.getCommits();
    TableState table = commits.getFreshSnapshot().findTable("public", "t");
    var stored = FileCodec.encodeFile(table.getFiles().getFirst().file()).toBuilder();
    stored.getAdoptionBuilder().clearIcebergTypes().clearNonIcebergTypes();
    assertThat(
            MaintenanceCommits.tryCommit(
                commits,
                commits.getFreshSnapshot(),
                "VERIFY",
                new Change.RecordVerification(
                    table.getDefinition().id(), List.of(FileCodec.decodeFile(stored.build())))))
        .isTrue();

    assertThat(loadPublishedTable()).containsAnyOf("not yet checked", expectedReply);
    Concurrency.waitUntil(
        "the file is checked", () -> loadPublishedTable().contains(expectedReply));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE t ADD v time; INSERT INTO t VALUES (2, '24:00'), (3, '01:00') | UPDATE t SET v = '23:59' WHERE id = 2; OPTIMIZE t
          ALTER TABLE t ADD v time[]; INSERT INTO t VALUES (2, '{1:00,24:00}'), (3, '{}') | UPDATE t SET v = '{NULL}' WHERE id = 2; INSERT INTO t VALUES (4, '{23:59}'); OPTIMIZE t; INSERT INTO t VALUES (5, '{}')
          ALTER TABLE t ADD v time DEFAULT '24:00'                                  | UPDATE t SET v = '23:59'
          ALTER TABLE t ADD v interval DEFAULT '1 day'                              | UPDATE t SET v = v
          """)
  void publishesMisreadValueOnlyAfterUpdate(String change, String remedy) {
    client.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 1 AS id");
    client.execute(change.split(";", -1));

    assertThat(loadPublishedTable()).contains("cannot publish", "UPDATE");
    client.execute(remedy.split(";", -1));
    assertThat(loadPublishedTable()).contains("current-snapshot-id");
  }
}
