package io.wharf.storage.parquet;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.memory.HeapGuard;
import java.io.InputStream;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Keeps the decoding of large footers, which take about ten times their size, within the budget of
 * {@link HeapGuard}. Thread-safe.
 */
final class FooterMemory {
  private static final int MIN_LARGE_BYTES = 1 << 20;
  private static final int MAX_CONCURRENT_BYTES = 16 << 20;
  private static final int CHECK_INTERVAL_BYTES = 256 << 10;

  /** Covers the objects of one interval, and is large enough for the guard to refuse it. */
  private static final int HEADROOM_BYTES = 8 << 20;

  private static final Semaphore CONCURRENT_BYTES = new Semaphore(MAX_CONCURRENT_BYTES, true);

  private FooterMemory() {}

  /** Calls {@code decoder} once few other large footers are being decoded. */
  static <T> T callDecoder(int footerLength, Supplier<T> decoder) {
    if (footerLength < MIN_LARGE_BYTES) {
      return decoder.get();
    }
    int permitCount = Math.min(footerLength, MAX_CONCURRENT_BYTES);
    Runnable wait =
        () ->
            Completions.acquirePermits(
                CONCURRENT_BYTES, permitCount, CancellationScope::throwIfCanceled);
    if (Thread.currentThread() instanceof HeapGuard.SlotHolder holder) {
      holder.runWithoutSlot(wait);
    } else {
      wait.run();
    }
    try {
      HeapGuard.requireSpace(footerLength);
      return decoder.get();
    } finally {
      CONCURRENT_BYTES.release(permitCount);
    }
  }

  /** Returns a view of {@code footer} whose reads fail with 53200 once the heap is full. */
  static InputStream guardInput(ByteInput footer) {
    return new InputStream() {
      private int checkedPosition = footer.getPosition();

      @Override
      public int read() {
        return footer.read();
      }

      @Override
      public int read(byte[] target, int offset, int length) {
        if (footer.getPosition() - checkedPosition >= CHECK_INTERVAL_BYTES) {
          checkedPosition = footer.getPosition();
          HeapGuard.requireSpace(HEADROOM_BYTES);
        }
        return footer.read(target, offset, length);
      }
    };
  }
}
