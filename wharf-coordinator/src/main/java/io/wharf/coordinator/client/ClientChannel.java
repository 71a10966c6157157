package io.wharf.coordinator.client;

import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Type;
import io.wharf.vector.BatchSink;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a session needs from its client's connection. Called while the session executes a statement.
 */
public interface ClientChannel {
  /**
   * Memory that counts against a connection's limit until it is released, or the connection ends.
   */
  interface MemoryCharge {
    MemoryCharge NONE = () -> {};

    /** Idempotent. */
    void release();
  }

  /** Like {@link #reserveMemory}, but waits for other statements until {@code check} throws. */
  default MemoryCharge awaitMemory(long byteCount, Runnable check) {
    return reserveMemory(byteCount);
  }

  /** Charges {@code byteCount} bytes that the session retains, or throws 53200. */
  default MemoryCharge reserveMemory(long byteCount) {
    return MemoryCharge.NONE;
  }

  /**
   * Calls {@code action} once the plan of views with {@code textLength} characters fits, or throws
   * 53200. It waits for other statements until {@code check} throws.
   */
  default <T> T callWithViewMemory(
      String userName, int textLength, Runnable check, Supplier<T> action) {
    return action.get();
  }

  /**
   * Like {@link #callWithViewMemory}, for the plans of writes that earlier messages have sent, and
   * whose syntax trees and parameters take {@code byteCount} bytes. A nested call does not wait.
   */
  default <T> T callWithWriteMemory(
      String userName, long byteCount, Runnable check, Supplier<T> action) {
    return action.get();
  }

  /**
   * Returns a test of whether the message that is being processed, when the test is called, had
   * already been decoded at this call. It never holds for a message that was sent later.
   */
  default BooleanSupplier markReceivedMessages() {
    return () -> false;
  }

  /**
   * Like {@link #markReceivedMessages}, but the test holds for every message that has begun to
   * arrive, decoded or not. While the connection's queue is full, it can hold for later ones too.
   * Waits for a read of the socket.
   */
  default BooleanSupplier markArrivedMessages() {
    return () -> false;
  }

  /**
   * Returns whether the statement has been waiting over a second for the client to read its output
   * or to send COPY data. Called from any thread.
   */
  default boolean isStalled() {
    return false;
  }

  /**
   * Returns whether another statement may follow the current one in its message, or before a Sync.
   */
  default boolean hasFollowingStatement() {
    return false;
  }

  /** Returns the IP address of the client, or "local" for a session without a socket. */
  default String getClientAddress() {
    return "local";
  }

  /** Sends a NoticeResponse. */
  void sendNotice(String message);

  /** Sends a NoticeResponse that may wait for the next flush, so that it costs no packet. */
  default void bufferNotice(String message) {
    sendNotice(message);
  }

  /** Starts COPY FROM STDIN and returns its bytes. Reading throws if the client aborts the copy. */
  InputStream beginCopyIn(int columnCount, boolean isBinary);

  /**
   * Starts a binary COPY FROM STDIN, and returns its rows in the text format. The client's bytes
   * pass through {@code filter}.
   */
  default InputStream beginBinaryCopyIn(List<Type> columnTypes, UnaryOperator<InputStream> filter) {
    throw new UnsupportedOperationException("the channel has no binary COPY");
  }

  /** Starts a binary COPY TO STDOUT. Finishing the sink completes the copy. */
  default BatchSink beginBinaryCopyOut(List<ResultColumn> columns) {
    throw new UnsupportedOperationException("the channel has no binary COPY");
  }

  /** Fails the reads of the current COPY FROM STDIN, if any. Called from any thread. */
  default void abortCopyIn() {}

  /** Reports {@code cause} as FATAL, and closes the connection, if any. Called from any thread. */
  default void terminate(WharfException cause) {}

  /** Starts COPY TO STDOUT. Each write is one row, and closing the stream completes the copy. */
  OutputStream beginCopyOut(int columnCount, boolean isBinary);

  /**
   * Closes the protocol's prepared statement with this name, or all if it is null. Returns whether
   * one existed.
   */
  boolean deallocate(@Nullable String name);

  /** Returns an action that closes the portals that were created after this call. */
  default Runnable markPortals() {
    return () -> {};
  }

  /** Closes the portal with this name, or all if it is null. Returns whether one existed. */
  default boolean closePortals(@Nullable String name) {
    return false;
  }
}
