package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The concatenated CopyData messages of one COPY FROM STDIN. It ends only at CopyDone. One thread
 * reads at a time.
 */
final class CopyInStream extends InputStream {
  private final InboundQueue queue;
  private final StallTimer stallTimer;
  private ByteBuffer data = ByteBuffer.allocate(0);
  private volatile boolean done;
  private volatile boolean aborted;
  private volatile boolean hasReceivedData;

  CopyInStream(InboundQueue queue, StallTimer stallTimer) {
    this.stallTimer = stallTimer;
    this.queue = queue;
  }

  /** Makes current and later reads fail with 57014. Called from any thread. */
  void abort() {
    aborted = true;
    queue.wakeReaders();
  }

  boolean isDone() {
    return done;
  }

  /** Returns whether a read has taken a message other than Flush and Sync. */
  boolean hasReceivedData() {
    return hasReceivedData;
  }

  @Override
  public int read() {
    return fillData() ? data.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    if (!fillData()) {
      return -1;
    }
    int byteCount = Math.min(length, data.remaining());
    data.get(target, offset, byteCount);
    return byteCount;
  }

  private boolean fillData() {
    while (!data.hasRemaining() && !done) {
      FrontendMessage message = takeMessage();
      if (message.getType() != 'H' && message.getType() != 'S') {
        hasReceivedData = true;
      }
      switch (message.getType()) {
        case 'd' -> data = ByteBuffer.wrap(message.getBody());
        case 'c' -> done = true;
        case 'H', 'S' -> {} // The protocol ignores Flush and Sync during a copy.
        case 'f' -> {
          aborted = true;
          throw new WharfException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
        }
        default -> {
          aborted = true;
          throw WharfException.format(
              SqlState.PROTOCOL_VIOLATION,
              "unexpected message type \"%c\" during COPY from stdin",
              message.getType());
        }
      }
    }
    return data.hasRemaining();
  }

  private FrontendMessage takeMessage() {
    stallTimer.beginWait();
    try {
      return queue.take(this::checkAborted);
    } finally {
      stallTimer.endWait();
    }
  }

  private void checkAborted() {
    if (aborted) {
      throw new WharfException(SqlState.QUERY_CANCELED, "COPY from stdin was canceled");
    }
  }
}
