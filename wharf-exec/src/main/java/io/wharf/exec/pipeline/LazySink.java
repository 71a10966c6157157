package io.wharf.exec.pipeline;

import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates its delegate for the first batch, so that a driver without rows costs nothing. */
public final class LazySink implements BatchSink {
  private final Supplier<BatchSink> factory;

  /** Null until the first batch. */
  private @Nullable BatchSink delegate;

  public LazySink(Supplier<BatchSink> factory) {
    this.factory = factory;
  }

  @Override
  public boolean accept(Batch batch) {
    if (delegate == null) {
      delegate = factory.get();
    }
    return delegate.accept(batch);
  }

  @Override
  public void finish() {
    if (delegate != null) {
      delegate.finish();
    }
  }
}
