package io.wharf.server.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.wharf.error.ResultTypeChangedException;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the messages to one client. Thread-safe, but never called from an event loop.
 *
 * <p>Invariant: the buffer holds only whole messages, and at most one earlier buffer is unsent.
 */
final class MessageWriter {
  /** pgjdbc and asyncpg prepare a statement again only after a 0A000 that names this routine. */
  private static final String REVALIDATION_ROUTINE = "RevalidateCachedQuery";

  private static final int FLUSH_BYTES = 128 << 10;

  private static final long POLL_MILLIS = 100;

  private final Channel channel;
  private final StallTimer stallTimer = new StallTimer();
  private volatile Runnable cancellationCheck = () -> {};

  @GuardedBy("this")
  private TextBuffer buffer = new TextBuffer();

  @GuardedBy("this")
  private ChannelFuture previousWrite;

  MessageWriter(Channel channel) {
    this.channel = channel;
    previousWrite = channel.newSucceededFuture();
  }

  StallTimer getStallTimer() {
    return stallTimer;
  }

  /** Sets the check that throws to end a wait for the client to read rows. */
  void setCancellationCheck(Runnable check) {
    cancellationCheck = check;
  }

  void write(char type) {
    write(type, _ -> {});
  }

  void write(char type, Consumer<TextBuffer> bodyWriter) {
    if (appendMessage(type, bodyWriter) >= FLUSH_BYTES) {
      // Any other message may follow a commit, which a cancellation must not turn into an error.
      flush(type == 'D' || type == 'd' ? cancellationCheck : () -> {});
    }
  }

  /** Returns the length of the buffer. */
  private synchronized int appendMessage(char type, Consumer<TextBuffer> bodyWriter) {
    int start = buffer.getLength();
    try {
      buffer.appendByte(type);
      NetworkOrder.appendInt(buffer, 0);
      bodyWriter.accept(buffer);
    } catch (RuntimeException e) {
      buffer.setLength(start);
      throw e;
    }
    NetworkOrder.setInt(buffer, start + 1, buffer.getLength() - start - 1);
    return buffer.getLength();
  }

  void writeAuthentication(int code, String data) {
    write(
        'R',
        body -> {
          NetworkOrder.appendInt(body, code);
          body.append(data);
        });
  }

  void writeError(String severity, WharfException error) {
    writeDiagnostic(
        'E',
        severity,
        error.getSqlState().getCode(),
        String.valueOf(error.getMessage()),
        error.getPosition(),
        error instanceof ResultTypeChangedException ? REVALIDATION_ROUTINE : "");
  }

  void writeNotice(String message) {
    writeDiagnostic('N', "NOTICE", "00000", message, 0, "");
  }

  private void writeDiagnostic(
      char type, String severity, String code, String message, int position, String routine) {
    write(
        type,
        body -> {
          appendString(body, "S" + severity);
          appendString(body, "V" + severity);
          appendString(body, "C" + code);
          appendString(body, "M" + message);
          if (position > 0) {
            appendString(body, "P" + position);
          }
          if (!routine.isEmpty()) {
            appendString(body, "R" + routine);
          }
          body.appendByte(0);
        });
  }

  /**
   * Writes CopyInResponse or CopyOutResponse, for data that is not in PostgreSQL's binary format.
   */
  void writeCopyResponse(char type, int columnCount, boolean isBinary) {
    int format = isBinary ? 1 : 0;
    write(
        type,
        body -> {
          body.appendByte(format);
          NetworkOrder.appendShort(body, columnCount);
          for (int i = 0; i < columnCount; i++) {
            NetworkOrder.appendShort(body, format);
          }
        });
  }

  /**
   * Appends a zero-terminated string. A zero character in {@code text} would end it early, and is
   * replaced.
   */
  static void appendString(TextBuffer body, String text) {
    body.append(text.replace('\0', '?'));
    body.appendByte(0);
  }

  /**
   * Starts to send the buffer, after the previous one is sent. Throws 08006 if the connection is
   * closed.
   */
  void flush() {
    flush(() -> {});
  }

  private void flush(Runnable waitCheck) {
    for (ChannelFuture pending = trySend(); pending != null; pending = trySend()) {
      stallTimer.beginWait();
      try {
        while (!pending.awaitUninterruptibly(POLL_MILLIS)) {
          waitCheck.run();
        }
      } finally {
        stallTimer.endWait();
      }
    }
  }

  /** Returns the write that must end first, or null once the buffer is empty. */
  private synchronized @Nullable ChannelFuture trySend() {
    if (buffer.getLength() == 0) {
      return null;
    }
    if (!previousWrite.isDone()) {
      return previousWrite;
    }
    byte[] bytes = Arrays.copyOf(buffer.getData(), buffer.getLength());
    buffer.reset();
    if (bytes.length > 2 * FLUSH_BYTES) {
      buffer = new TextBuffer();
    }
    if (!previousWrite.isSuccess() || !channel.isOpen()) {
      throw new WharfException(
          SqlState.CONNECTION_FAILURE, "the client disconnected", previousWrite.cause());
    }
    previousWrite = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    return null;
  }

  /**
   * Repeats a ParameterStatus that never changes, ahead of the buffer. The write fails, and closes
   * the channel, if the client's host has reset the connection after an earlier one.
   */
  synchronized void sendProbe() {
    if (previousWrite.isSuccess()) {
      TextBuffer message = new TextBuffer();
      message.appendByte('S');
      NetworkOrder.appendInt(message, 0);
      appendString(message, "server_encoding");
      appendString(message, "UTF8");
      NetworkOrder.setInt(message, 1, message.getLength() - 1);
      previousWrite =
          channel.writeAndFlush(Unpooled.wrappedBuffer(message.getData(), 0, message.getLength()));
    }
  }

  /** Closes the connection in a second, even if a write is blocked. */
  void scheduleClose() {
    Runnable closeAction =
        () -> {
          var _ = channel.close();
        };
    var _ = channel.eventLoop().schedule(closeAction, 1, TimeUnit.SECONDS);
  }

  /** Closes the connection once the flushed messages are sent, or after 5 s. */
  synchronized void close() {
    previousWrite.awaitUninterruptibly(5, TimeUnit.SECONDS);
    if (channel.isOpen()) {
      channel.close().awaitUninterruptibly();
    }
  }
}
