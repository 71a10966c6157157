package io.wharf.storage.parquet;

import java.util.function.Supplier;

/** Makes the decoders of large footers in this JVM wait. */
public final class BusyFooterDecoders {
  private BusyFooterDecoders() {}

  /** Calls {@code action} as the decoder of a footer that takes all permits. */
  public static <T> T callWithAllPermits(Supplier<T> action) {
    return FooterMemory.callDecoder(16 << 20, action);
  }
}
