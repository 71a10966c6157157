package io.wharf.exec.morsel;

import io.wharf.vector.BatchSource;
import java.util.function.Supplier;

/** A source over an operator's own data, whose readers come from {@code readers}. */
public record MorselSource(int morselCount, Supplier<BatchSource.Reader> readers)
    implements BatchSource {
  @Override
  public int getMorselCount() {
    return morselCount;
  }

  @Override
  public Reader openReader() {
    return readers.get();
  }
}
