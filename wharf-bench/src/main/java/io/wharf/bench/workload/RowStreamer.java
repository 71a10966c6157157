package io.wharf.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Sends a table's generated rows with {@code COPY FROM STDIN}, so that no file is written. */
public final class RowStreamer {
  private static final int MESSAGE_LENGTH = 1 << 16;

  private final CopyIn copy;
  private final StringBuilder buffer = new StringBuilder();

  private RowStreamer(CopyIn copy) {
    this.copy = copy;
  }

  public static void copyRows(Connection connection, Dataset dataset, Table table)
      throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY %s FROM STDIN (FORMAT csv)".formatted(table.getName()));
    RowStreamer streamer = new RowStreamer(copy);
    RowGenerator generator = new RowGenerator(dataset);
    for (int fileIndex = 0; fileIndex < generator.getFileCount(table); fileIndex++) {
      generator.generateRows(table, fileIndex, streamer::appendRow);
    }
    streamer.flushBuffer();
    copy.endCopy();
  }

  /** No generated value is empty or has a character that CSV quotes. */
  private void appendRow(List<? extends @Nullable Object> values) throws SQLException {
    for (Object value : values) {
      buffer.append(value == null ? "" : value).append(',');
    }
    buffer.setCharAt(buffer.length() - 1, '\n');
    if (buffer.length() >= MESSAGE_LENGTH) {
      flushBuffer();
    }
  }

  private void flushBuffer() throws SQLException {
    byte[] bytes = buffer.toString().getBytes(UTF_8);
    copy.writeToCopy(bytes, 0, bytes.length);
    buffer.setLength(0);
  }
}
