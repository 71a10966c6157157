package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE t ADD v time; INSERT INTO t VALUES (2, '24:00'), (3, '01:00') | UPDATE t SET v = '23:59' WHERE id = 2; OPTIMIZE t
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
