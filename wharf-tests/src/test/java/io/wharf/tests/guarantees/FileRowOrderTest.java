package io.wharf.tests.guarantees;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A consumer that depends on order sees files and long unions in their order. */
class FileRowOrderTest extends ExternalFileTestBase {
  /** Several threads parse a file of this many rows. */
  private static final int ROWS_PER_FILE = 900_000;

  @Test
  void keepsFirstLineOfEachKey() throws IOException {
    for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
      Files.writeString(
          directory.resolve("part" + fileIndex + ".csv"),
          IntStream.range(fileIndex * ROWS_PER_FILE, (fileIndex + 1) * ROWS_PER_FILE)
              .mapToObj(line -> line % 1000 + "," + line + "\n")
              .collect(joining("", "id,line\n", "")));
    }
    client.execute(
        "CREATE TABLE events (id integer PRIMARY KEY, line integer)",
        "INSERT INTO events SELECT * FROM read_csv('%s/*.csv') ON CONFLICT DO NOTHING"
            .formatted(directory));

    assertThat(client.query("SELECT count(*), count(*) FILTER (WHERE line <> id) FROM events"))
        .isEqualTo("1000 0");
    assertThat(
            countMisnumberedRows(
                "(WITH f AS (SELECT * FROM read_csv('%s/*.csv')) SELECT line FROM f WHERE line < (SELECT count(*) FROM f)) shared"))
        .isZero();
    assertThat(countMisnumberedRows("read_csv('%s/*.csv')")).isZero();
  }

  @Test
  void numbersRowsOfParquetFilesInOrder() {
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      client.execute(
          "COPY (SELECT generate_series(%d, %d) AS line) TO '%s/part%d.parquet' (FORMAT parquet)"
              .formatted(fileIndex * 50_000, fileIndex * 50_000 + 49_999, directory, fileIndex));
    }

    assertThat(countMisnumberedRows("read_parquet('%s/*.parquet')")).isZero();
  }

  @Test
  void branchesOfLongUnionShareTheirKeyColumns() {
    String branch = "(SELECT n FROM generate_series(%1$d, %1$d + 1) n ORDER BY -n LIMIT 1)";

    assertThat(
            client.queryRows(
                IntStream.range(0, 500)
                    .mapToObj(branch::formatted)
                    .collect(joining(" UNION ALL "))))
        .isEqualTo(IntStream.rangeClosed(1, 500).mapToObj(Integer::toString).toList());
  }

  private long countMisnumberedRows(String source) {
    return client.queryLong(
        "SELECT count(*) FROM (SELECT line, row_number() OVER () AS n FROM %s) r WHERE n <> line + 1"
            .formatted(source.formatted(directory)));
  }
}
