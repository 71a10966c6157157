package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.LogFormat;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The newest log position that a coordinator has read, in its local directory. It is only evidence
 * against a store that has lost entries, so an old, absent or torn file is harmless, and it is not
 * synced. Thread-safe.
 */
public final class LogPositionFile {
  private final Path path;

  public LogPositionFile(Path localDirectory) {
    path = localDirectory.resolve("log-position");
  }

  /**
   * Throws XX001 if {@code store} is empty, or holds the recorded warehouse without the recorded
   * entry. Another warehouse passes, since a restore creates one.
   */
  public void requireStored(ObjectStore store) throws IOException {
    LogPosition recorded = readPosition();
    if (recorded == null) {
      return;
    }
    byte[] firstEntry = store.get(SlotNames.FIRST_NAME);
    try {
      if (firstEntry == null) {
        new LogPosition(recorded.names(), 0, null).requireStored(store);
      } else if (recorded.warehouseId().equals(WarehouseIds.parseId(firstEntry))) {
        recorded.requireStored(store);
      }
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "%s. Check --store and put the objects back, or delete \"%s\" to accept the loss",
          e.getMessage(),
          path);
    }
  }

  /** Overwrites the file in place, which needs no free space. */
  public synchronized void writePosition(LogPosition position) throws IOException {
    Stored.Entry.Builder entry =
        Stored.Entry.newBuilder()
            .setWarehouseId(ValueCodec.encodeUuid(position.warehouseId()))
            .setSequence(position.sequence());
    if (position.sequence() > position.names().lastFlatSequence()) {
      entry.setFormatVersion(LogFormat.CURRENT_VERSION);
    }
    UUID writerToken = position.writerToken();
    if (writerToken != null) {
      entry.setWriterToken(ValueCodec.encodeUuid(writerToken));
    }
    byte[] bytes = Envelope.ENTRY.wrap(entry.build());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(bytes);
      if (file.length() > bytes.length) {
        file.setLength(bytes.length);
      }
    }
  }

  private @Nullable LogPosition readPosition() throws IOException {
    if (!Files.exists(path)) {
      return null;
    }
    try {
      Stored.Entry entry =
          Envelope.ENTRY.unwrap(path.toString(), Files.readAllBytes(path), Stored.Entry.parser());
      return LogPosition.of(
          new SlotNames(
              ValueCodec.decodeUuid(entry.getWarehouseId()),
              entry.getFormatVersion() > 0 ? 0 : Long.MAX_VALUE),
          entry);
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return null;
    }
  }
}
