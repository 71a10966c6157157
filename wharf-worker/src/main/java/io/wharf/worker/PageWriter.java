package io.wharf.worker;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Packs one thread's rows for one destination into serialized pages. */
final class PageWriter implements BatchSink {
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private final BatchCodec codec;
  private final List<Type> types;
  private final Consumer<byte[]> pages;
  private @Nullable BatchBuilder pending;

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
      reserveRows(batch.rowCount()).append(batch);
    }
    return true;
  }

  void appendSelected(Batch batch, int[] rows, int offset, int count) {
    reserveRows(count).appendSelected(batch, rows, offset, count);
  }

  @Override
  public void finish() {
    if (pending != null && pending.getRowCount() > 0) {
      pages.accept(codec.encode(pending.getView()));
      pending.reset();
    }
  }

  private BatchBuilder reserveRows(int count) {
    if (pending == null || pending.getRetainedBytes() > MAX_BUFFERED_BYTES) {
      finish();
      pending = new BatchBuilder(types);
    } else if (pending.getRowCount() + count > Batch.MAX_ROWS) {
      finish();
    }
    return pending;
  }
}
