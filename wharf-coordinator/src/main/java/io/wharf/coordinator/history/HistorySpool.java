package io.wharf.coordinator.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.LocalFiles;
import io.wharf.table.format.ValueCodec;
import io.wharf.type.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of one history table that await their commit, with a copy in local files. Thread-safe.
 *
 * <p>Invariant: each such row is in the queue's file or the batch's. The name of the batch's file
 * identifies the last request that carried it, so the next process repeats that request. The files
 * are not synced, and if the disk fails, only memory holds the rows.
 */
final class HistorySpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistorySpool.class);
  private static final String QUEUE_NAME = "queue";
  private static final String BATCH_NAME = "batch";

  /** Each category has its own limit, so that failed logins displace no other event. */
  private static final int MAX_QUEUED_EVENT_COUNT = 10_000;

  /** What the committer needs to recognize a repeated request. */
  record RequestId(UUID statementId, long snapshotSequence) {}

  /** The batch of an earlier process. {@code requestId} is null if it was never sent. */
  record RecoveredBatch(List<List<Value>> rows, @Nullable RequestId requestId) {}

  private interface FileAction {
    void run() throws IOException;
  }

  private final Path directory;
  private final TableDefinition table;

  @GuardedBy("this")
  private final List<List<Value>> queuedRows = new ArrayList<>();

  @GuardedBy("this")
  private final Map<AuditEvent.Category, Integer> queuedCounts =
      new EnumMap<>(AuditEvent.Category.class);

  /** Null unless the batch has a file. */
  @GuardedBy("this")
  private @Nullable Path batchFile;

  @GuardedBy("this")
  private boolean hasLoggedFailure;

  @GuardedBy("this")
  private boolean hasAppendedRows;

  HistorySpool(Path directory, TableDefinition table) {
    this.directory = directory;
    this.table = table;
  }

  TableDefinition getTable() {
    return table;
  }

  /**
   * Loads what an earlier process has left, before any other call. Returns null without a batch.
   */
  synchronized @Nullable RecoveredBatch recoverRows() {
    try {
      LocalFiles.createPrivateDirectory(directory);
      Path queueFile = directory.resolve(QUEUE_NAME);
      if (Files.exists(queueFile)) {
        queuedRows.addAll(readRows(queueFile));
      }
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, BATCH_NAME + "*")) {
        for (Path file : files) {
          String[] parts = file.getFileName().toString().split("_", -1);
          batchFile = file;
          return new RecoveredBatch(
              readRows(file),
              parts.length == 1
                  ? null
                  : new RequestId(UUID.fromString(parts[1]), Long.parseLong(parts[2])));
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("cannot recover the rows of {} in {}: {}", table.name(), directory, e.toString());
    }
    return null;
  }

  /** Returns the complete rows, and truncates the file after them. */
  private List<List<Value>> readRows(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    InputStream input = new ByteArrayInputStream(bytes);
    List<List<Value>> rows = new ArrayList<>();
    int validLength = 0;
    while (true) {
      List<Value> row = ValueCodec.tryReadRow(input, table.fields().size());
      if (row == null) {
        break;
      }
      rows.add(row);
      validLength = bytes.length - input.available();
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(validLength);
    }
    return rows;
  }

  /** Returns false if the queue of {@code category} is full. */
  synchronized boolean offerRow(AuditEvent.Category category, List<Value> row) {
    if (queuedCounts.getOrDefault(category, 0) == MAX_QUEUED_EVENT_COUNT) {
      return false;
    }
    queuedCounts.merge(category, 1, Integer::sum);
    queuedRows.add(row);
    appendRows(List.of(row));
    return true;
  }

  /** Adds {@code rows} to the queue's file alone, so only the next process would read them. */
  synchronized void appendRows(List<List<Value>> rows) {
    if (rows.isEmpty()) {
      return;
    }
    hasAppendedRows = true;
    runFileAction(
        () -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          for (List<Value> row : rows) {
            bytes.write(ValueCodec.serializeRow(row));
          }
          // Unlike a channel, a stream also writes for an interrupted thread.
          try (OutputStream output =
              new FileOutputStream(directory.resolve(QUEUE_NAME).toFile(), /* append= */ true)) {
            bytes.writeTo(output);
          }
        });
  }

  /** Turns the queued rows into the batch, and returns them. The previous batch must be deleted. */
  synchronized List<List<Value>> startBatch() {
    List<List<Value>> rows = List.copyOf(queuedRows);
    queuedRows.clear();
    queuedCounts.clear();
    if (hasAppendedRows || !rows.isEmpty()) {
      hasAppendedRows = false;
      batchFile = directory.resolve(QUEUE_NAME);
      renameBatch(BATCH_NAME);
    }
    return rows;
  }

  /** Called before the request with the batch is sent. */
  synchronized void recordRequest(RequestId id) {
    renameBatch(BATCH_NAME + "_" + id.statementId() + "_" + id.snapshotSequence());
  }

  /** Called once the batch is committed. */
  synchronized void deleteBatch() {
    Path file = batchFile;
    batchFile = null;
    if (file != null) {
      runFileAction(() -> Files.deleteIfExists(file));
    }
  }

  @GuardedBy("this")
  private void renameBatch(String name) {
    Path source = batchFile;
    Path target = directory.resolve(name);
    if (source != null
        && runFileAction(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE))) {
      batchFile = target;
    }
  }

  /** Returns false if {@code action} has failed. A failing disk must not refuse logins. */
  @GuardedBy("this")
  @CanIgnoreReturnValue
  private boolean runFileAction(FileAction action) {
    try {
      action.run();
      return true;
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        LOGGER.warn("a crash would lose recent rows of {}: {}", table.name(), e.toString());
      }
      hasLoggedFailure = true;
      return false;
    }
  }
}
