package io.wharf.server.protocol;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Type;
import io.wharf.vector.BatchSink;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A connection as its session sees it: notices, the COPY sub-protocols and the named prepared
 * statements.
 */
final class SessionChannel implements ClientChannel {
  private final String clientAddress;
  private final InboundQueue queue;
  private final ClientMemory memory;
  private final MessageWriter writer;
  private final Supplier<BooleanSupplier> arrivalMarker;
  private final Map<String, ParsedStatement> statements = new ConcurrentHashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private long portalCount;
  private @Nullable Boolean hasFollowingStatement; // Null outside a simple query.
  private BooleanSupplier precedesCopyData = () -> false;
  private volatile @Nullable CopyInStream copyIn; // Null outside COPY FROM STDIN.
  private volatile @Nullable WharfException terminationCause; // Null unless terminated.

  SessionChannel(
      String clientAddress,
      InboundQueue queue,
      ClientMemory memory,
      MessageWriter writer,
      Supplier<BooleanSupplier> arrivalMarker) {
    this.clientAddress = clientAddress;
    this.arrivalMarker = arrivalMarker;
    this.memory = memory;
    this.queue = queue;
    this.writer = writer;
  }

  @Override
  public String getClientAddress() {
    return clientAddress;
  }

  @Override
  public boolean hasFollowingStatement() {
    return hasFollowingStatement != null ? hasFollowingStatement : !queue.isSyncNext();
  }

  void setFollowingStatement(@Nullable Boolean exists) {
    hasFollowingStatement = exists;
  }

  /** Returns the prepared statements by name. The unnamed one has the empty name. */
  Map<String, ParsedStatement> getStatements() {
    return statements;
  }

  /** Returns the portals by name. The unnamed one has the empty name. */
  Map<String, Portal> getPortals() {
    return portals;
  }

  @Override
  @CanIgnoreReturnValue
  public boolean closePortals(@Nullable String name) {
    boolean existed = false;
    for (String key : name == null ? List.copyOf(portals.keySet()) : List.of(name)) {
      Portal portal = portals.remove(key);
      if (portal != null) {
        portal.releaseMemory();
        portal.close();
        existed = true;
      }
    }
    return existed;
  }

  @Override
  public Runnable markPortals() {
    long firstOrdinal = portalCount;
    return () ->
        Map.copyOf(portals)
            .forEach(
                (name, portal) -> {
                  if (portal.getOrdinal() >= firstOrdinal) {
                    closePortals(name);
                  }
                });
  }

  /** Some drivers accept no ParameterStatus during COPY FROM STDIN. Called from any thread. */
  boolean isCopyingIn() {
    CopyInStream stream = copyIn;
    return stream != null && !stream.isDone();
  }

  long allocatePortalOrdinal() {
    return portalCount++;
  }

  /**
   * Returns whether a message of {@code type} is a Sync or Flush that the client sent before it saw
   * CopyInResponse. The protocol ignores those, even if the copy fails before it reads them.
   */
  boolean skipMessageOfCopy(char type) {
    if (type != 'S' && type != 'H') {
      precedesCopyData = () -> false;
    }
    return precedesCopyData.getAsBoolean();
  }

  @Override
  public BooleanSupplier markReceivedMessages() {
    long receivedCount = queue.getAddedCount();
    return () -> queue.getTakenCount() <= receivedCount;
  }

  @Override
  public BooleanSupplier markArrivedMessages() {
    return arrivalMarker.get();
  }

  @Override
  public MemoryCharge awaitMemory(long byteCount, Runnable check) {
    return memory.awaitBytes(byteCount, check);
  }

  @Override
  public MemoryCharge reserveMemory(long byteCount) {
    return memory.reserveBytes(byteCount);
  }

  @Override
  public <T> T callWithViewMemory(
      String userName, int textLength, Runnable check, Supplier<T> action) {
    return PlanMemory.callWithViewText(userName, textLength, check, action);
  }

  @Override
  public <T> T callWithWriteMemory(
      String userName, long byteCount, Runnable check, Supplier<T> action) {
    return PlanMemory.callWithEarlierWrites(userName, byteCount, check, action);
  }

  /** Charges the statement or portal {@code name}, which retains {@code byteCount} other bytes. */
  MemoryCharge reserveMemory(String name, long byteCount) {
    return name.isEmpty()
        ? memory.reserveBytesIfLarge(byteCount)
        : reserveMemory(name.length() + byteCount);
  }

  @Override
  public boolean isStalled() {
    return writer.getStallTimer().isStalled();
  }

  @Override
  public void sendNotice(String message) {
    writer.writeNotice(message);
    writer.flush();
  }

  @Override
  public void bufferNotice(String message) {
    writer.writeNotice(message);
  }

  @Override
  public InputStream beginCopyIn(int columnCount, boolean isBinary) {
    CopyInStream stream = new CopyInStream(queue, writer.getStallTimer());
    copyIn = stream;
    BooleanSupplier precedesResponse = markReceivedMessages();
    precedesCopyData = () -> !stream.hasReceivedData() && precedesResponse.getAsBoolean();
    writer.writeCopyResponse('G', columnCount, isBinary);
    writer.flush();
    return stream;
  }

  @Override
  public InputStream beginBinaryCopyIn(List<Type> columnTypes, UnaryOperator<InputStream> filter) {
    return new BinaryCopyReader(filter.apply(beginCopyIn(columnTypes.size(), true)), columnTypes);
  }

  @Override
  public BatchSink beginBinaryCopyOut(List<ResultColumn> columns) {
    writer.writeCopyResponse('H', columns.size(), true);
    return new BinaryCopyWriter(columns, writer);
  }

  /** Fails the reads of the current COPY FROM STDIN, if any, so that they take no later message. */
  @Override
  public void abortCopyIn() {
    CopyInStream stream = copyIn;
    if (stream != null) {
      copyIn = null;
      stream.abort();
    }
  }

  /** The socket closes later in any case, which frees a session whose client does not read. */
  @Override
  public void terminate(WharfException cause) {
    terminationCause = cause;
    queue.close(cause);
    writer.scheduleClose();
  }

  /** Ends the session, before a message that was queued already or instead of an error's report. */
  void throwIfTerminated() {
    WharfException cause = terminationCause;
    if (cause != null) {
      throw cause;
    }
  }

  @Override
  public OutputStream beginCopyOut(int columnCount, boolean isBinary) {
    writer.writeCopyResponse('H', columnCount, isBinary);
    return new OutputStream() {
      private boolean closed;

      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        writer.write('d', body -> body.append(bytes, offset, offset + length));
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          writer.write('c');
        }
      }
    };
  }

  @Override
  @CanIgnoreReturnValue
  public boolean deallocate(@Nullable String name) {
    if (name == null) {
      List<String> names = statements.keySet().stream().filter(key -> !key.isEmpty()).toList();
      names.forEach(this::deallocate);
      return !names.isEmpty();
    }
    ParsedStatement statement = statements.remove(name);
    if (statement != null) {
      statement.close();
    }
    return statement != null;
  }
}
