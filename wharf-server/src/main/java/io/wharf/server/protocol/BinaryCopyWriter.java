package io.wharf.server.protocol;

import io.wharf.sql.binder.ResultColumn;
import io.wharf.text.DateOrder;
import io.wharf.text.TextBuffer;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends rows in PostgreSQL's binary COPY format, one in each message. */
final class BinaryCopyWriter implements BatchSink {
  private final List<ResultColumn> columns;
  private final MessageWriter writer;
  private final RowCodec codec = new RowCodec(ZoneOffset.UTC, DateOrder.UNSPECIFIED);
  private boolean hasHeader;

  BinaryCopyWriter(List<ResultColumn> columns, MessageWriter writer) {
    this.columns = columns;
    this.writer = writer;
  }

  @Override
  public boolean accept(Batch batch) {
    IntStream.range(0, batch.rowCount())
        .forEach(
            row -> writeData(body -> codec.encodeRow(columns, Formats.BINARY, batch, row, body)));
    return true;
  }

  @Override
  public void finish() {
    writeData(body -> NetworkOrder.appendShort(body, -1));
    writer.write('c');
  }

  /** Clients expect the header in the message of the first row. */
  private void writeData(Consumer<TextBuffer> content) {
    writer.write(
        'd',
        body -> {
          if (!hasHeader) {
            hasHeader = true;
            BinaryCopyReader.SIGNATURE.chars().forEach(body::appendByte);
            NetworkOrder.appendLong(body, 0); // No flags, and no header extension.
          }
          content.accept(body);
        });
  }
}
