package io.wharf.table.log;

import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks each of the log's objects by itself, so that one corrupt object hides no other. */
public final class LogAudit {
  private static final String SLOT_PREFIX = "log/";

  private final ObjectStore store;
  private final Queue<Corruption> corruptions = new ConcurrentLinkedQueue<>();

  private LogAudit(ObjectStore store) {
    this.store = store;
  }

  /** Reads every slot below the last listed one, and every checkpoint. */
  public static List<Corruption> findCorruption(Environment environment) throws IOException {
    LogAudit audit = new LogAudit(environment.store());
    List<Long> listed = listSlots(audit.store);
    long baseSequence = audit.checkSlot(0);
    long firstSequence =
        baseSequence >= 0
            ? baseSequence + 1
            : listed.stream().filter(sequence -> sequence > 0).findFirst().orElse(1L);
    environment.runInParallel(
        LongStream.rangeClosed(firstSequence, listed.isEmpty() ? 0 : listed.getLast())
            .boxed()
            .toList(),
        audit::checkSlot);
    for (ObjectStore.ObjectInfo checkpoint : audit.store.list(LogStore.CHECKPOINT_PREFIX)) {
      audit.checkCheckpoint(checkpoint.name());
    }
    Corruption lostTail =
        findLostTail(audit.store, Math.max(baseSequence, listed.isEmpty() ? 0 : listed.getLast()));
    if (lostTail != null) {
      audit.corruptions.add(lostTail);
    }
    return List.copyOf(audit.corruptions);
  }

  /** Returns the sequences of the stored slots, in order. */
  public static List<Long> listSlots(ObjectStore store) throws IOException {
    return store.list(SLOT_PREFIX).stream()
        .map(object -> object.name().substring(SLOT_PREFIX.length()))
        .filter(suffix -> suffix.matches("00\\d{18}"))
        .map(Long::valueOf)
        .toList();
  }

  /**
   * Returns null unless an object proves that a missing entry after {@code tailSequence} existed. A
   * table object's name has a sequence that was committed before the object was written.
   */
  public static @Nullable Corruption findLostTail(ObjectStore store, long tailSequence)
      throws IOException {
    long summarizedSequence =
        LogSummaries.listLastSequences(store).values().stream().reduce(tailSequence, Math::max);
    long sequence =
        store.list(ObjectNames.DATA_PREFIX).stream()
            .map(object -> ObjectNames.parse(object.name()))
            .filter(Objects::nonNull)
            .mapToLong(ObjectNames.ParsedName::startSequence)
            .reduce(summarizedSequence, Math::max);
    return sequence > tailSequence && store.get(LogStore.getSlotName(sequence)) == null
        ? new Corruption(
            LogStore.getSlotName(sequence),
            "missing, although %s was written at that version"
                .formatted(sequence > summarizedSequence ? "a table object" : "a summary"))
        : null;
  }

  /** Returns the entry's {@code base_sequence}, or -1 if the slot is corrupt. */
  private long checkSlot(long sequence) {
    try {
      Stored.Entry entry = readEntry(sequence);
      entry.getStatementsList().stream()
          .flatMap(statement -> statement.getChangesList().stream())
          .filter(Stored.Change::hasManifestName)
          .forEach(change -> checkManifest(change.getManifestName(), sequence));
      return entry.getBaseSequence();
    } catch (IOException | WharfException e) {
      corruptions.add(Corruption.of(LogStore.getSlotName(sequence), e));
      return -1;
    }
  }

  private Stored.Entry readEntry(long sequence) throws IOException {
    return LogStore.parseEntry(sequence, store.getExisting(LogStore.getSlotName(sequence)));
  }

  private void checkManifest(String name, long sequence) {
    try {
      byte[] bytes = store.get(name);
      if (bytes != null) {
        Envelope.MANIFEST.unwrap(name, bytes, Stored.Change.parser());
      } else if (!readEntry(sequence).getExpired()) {
        // A collector deletes a manifest only after it has expired its entry.
        throw new NoSuchFileException(name);
      }
    } catch (IOException | WharfException e) {
      corruptions.add(Corruption.of(name, e));
    }
  }

  private void checkCheckpoint(String name) {
    try {
      byte[] bytes = store.get(name);
      if (bytes != null) {
        Envelope.CHECKPOINT.unwrap(name, bytes, Stored.Checkpoint.parser());
      }
    } catch (IOException | WharfException e) {
      corruptions.add(Corruption.of(name, e));
    }
  }
}
