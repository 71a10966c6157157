package io.wharf.coordinator.statement;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The client's stream of a COPY, which each attempt of its task opens. Thread-safe.
 *
 * <p>Invariant: only one attempt reads from it, so no attempt can succeed on a part of the rows.
 */
final class SingleReaderInput {
  private final InputStream input;
  private final AtomicReference<InputStream> firstReader = new AtomicReference<>();

  SingleReaderInput(InputStream input) {
    this.input = input;
  }

  /** Returns a stream whose reads fail with 58030 if another one has been read. */
  InputStream openStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return claimInput(this).read();
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        return claimInput(this).read(buffer, offset, length);
      }

      @Override
      public int available() throws IOException {
        return claimInput(this).available();
      }
    };
  }

  private InputStream claimInput(InputStream reader) {
    if (!reader.equals(firstReader.updateAndGet(first -> first == null ? reader : first))) {
      throw new WharfException(
          SqlState.IO_ERROR,
          "COPY must start again after the loss of a worker, but has read rows from the client: send them again");
    }
    return input;
  }
}
