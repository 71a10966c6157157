package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RowDelta;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports on a worker with a small heap. */
final class ImportMemoryTest {
  private static final int DATA_FILE_COUNT = 32;
  private static final int ROWS_PER_FILE = 20_000;
  private static final int DELETE_FILE_COUNT = 10;
  private static final int KEYS_PER_FILE = 20_000;
  private static final int PAIRED_FILE_COUNT = 2500;

  @Test
  void sharesDeletedKeysAmongDataFiles(@TempDir Path directory) throws Exception {
    LibraryTable source = new LibraryTable(directory.resolve("source"), 2);
    AppendFiles append = source.table.newAppend();
    for (long index = 0; index < DATA_FILE_COUNT; index++) {
      append.appendFile(source.writeRows("east", index * ROWS_PER_FILE, ROWS_PER_FILE));
    }
    append.commit();
    RowDelta delta = source.table.newRowDelta();
    for (int index = 0; index < DELETE_FILE_COUNT; index++) {
      Object[] keys =
          LongStream.iterate(3L * index, key -> key + 3 * DELETE_FILE_COUNT)
              .limit(KEYS_PER_FILE)
              .boxed()
              .toArray();
      delta.addDeletes(source.writeEqualityDeletes("east", "id", keys));
    }
    // The deletes do not apply to the rows of their own commit.
    delta.addRows(source.writeRows("east", 0, 3)).commit();

    assertImportedRowCount(
        directory, source, DATA_FILE_COUNT * ROWS_PER_FILE - DELETE_FILE_COUNT * KEYS_PER_FILE + 3);
  }

  @Test
  void importsMillionsOfPairsOfDataAndDeleteFiles(@TempDir Path directory) throws Exception {
    LibraryTable source = new LibraryTable(directory.resolve("source"), 2);
    DataFile rows = source.writeRows("east", 0, 2);
    DeleteFile keys = source.writeEqualityDeletes("east", "id", 1L);
    AppendFiles append = source.table.newAppend();
    RowDelta delta = source.table.newRowDelta();
    for (int index = 0; index < PAIRED_FILE_COUNT; index++) {
      Path rowCopy = copyFile(rows, directory.resolve("rows-" + index + ".parquet"));
      Path keyCopy = copyFile(keys, directory.resolve("keys-" + index + ".parquet"));
      append.appendFile(source.describeFile(rowCopy, rows.partition()));
      delta.addDeletes(source.describeEqualityDeletes(keyCopy, rows.partition(), 1));
    }
    append.commit();
    delta.commit();

    assertImportedRowCount(directory, source, PAIRED_FILE_COUNT);
  }

  private static Path copyFile(ContentFile<?> file, Path target) throws IOException {
    return Files.copy(Path.of(file.location().replaceFirst("^file:/+", "/")), target);
  }

  private static void assertImportedRowCount(
      Path directory, LibraryTable source, long expectedCount) throws SQLException {
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                1,
                1,
                "--worker-heap=512m",
                "--coordinator-heap=384m",
                "--threads=2");
        Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE imported FROM ICEBERG '" + source.getMetadataLocation() + "'");
      try (ResultSet rows = statement.executeQuery("SELECT count(*) FROM imported")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(expectedCount);
      }
    }
  }
}
