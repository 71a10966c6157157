package io.wharf.worker;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Packs one thread's rows for one destination into serialized pages. */
final class PageWriter implements BatchSink {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private static final int[] ALL_ROWS = Buffers.createRange(0, Batch.MAX_ROWS);

  private final BatchCodec codec;
  private final List<Type> types;
  private final Consumer<byte[]> pages;

  /** Empty until a row is buffered. */
  private List<ColumnBuilder> pending = List.of();

  private int pendingRowCount;

  PageWriter(List<Type> types, BatchCodec codec, Consumer<byte[]> pages) {
    this.types = types;
    this.codec = codec;
    this.pages = pages;
  }

  @Override
  public boolean accept(Batch batch) {
    if (batch.rowCount() >= Batch.MAX_ROWS / 2) {
      finish();
      pages.accept(codec.encode(batch));
    } else {
      appendSelected(batch, ALL_ROWS, 0, batch.rowCount());
    }
    return true;
  }

  void appendSelected(Batch batch, int[] rows, int offset, int count) {
    reserveRows(count);
    for (int i = 0; i < pending.size(); i++) {
      pending.get(i).appendSelected(batch.getColumn(i), rows, offset, count);
    }
    pendingRowCount += count;
  }

  @Override
  public void finish() {
    if (pendingRowCount > 0) {
      ColumnVector[] columns = new ColumnVector[pending.size()];
      Arrays.setAll(columns, i -> pending.get(i).getView());
      pages.accept(codec.encode(new Batch(pendingRowCount, columns)));
      pending.forEach(ColumnBuilder::reset);
      pendingRowCount = 0;
    }
  }

  private void reserveRows(int count) {
    long stringBytes = 0;
    for (ColumnBuilder column : pending) {
      stringBytes += column.getStringBytes();
    }
    if (pending.size() < types.size() || stringBytes > MAX_BUFFERED_BYTES) {
      finish();
      pending = types.stream().map(ColumnBuilder::createKeepingDictionaries).toList();
    } else if (pendingRowCount + count > Batch.MAX_ROWS) {
      finish();
    }
  }
}
