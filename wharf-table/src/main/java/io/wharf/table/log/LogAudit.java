package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks each of the log's objects by itself, so that one corrupt object hides no other. */
public final class LogAudit {

  private final ObjectStore store;
  private final SlotNames names;
  private final Map<String, Long> lastSequencesByPart = new HashMap<>();
  private final Queue<Corruption> corruptions = new ConcurrentLinkedQueue<>();

  private LogAudit(ObjectStore store, SlotNames names) {
    this.names = names;
    this.store = store;
  }

  /** Reads every slot below the last listed one, and every checkpoint with its parts. */
  public static List<Corruption> findCorruption(Environment environment) throws IOException {
    List<SlotNames.ParsedName> slots = listAllSlots(environment.store());
    LogAudit audit = new LogAudit(environment.store(), findNames(environment.store(), slots));
    List<Long> listed = selectSequences(slots, audit.names.warehouseId());
    for (SlotNames.ParsedName slot : slots) {
      if (slot.warehouseId() != null && !slot.warehouseId().equals(audit.names.warehouseId())) {
        audit.corruptions.add(
            new Corruption(
                new SlotNames(slot.warehouseId(), 0).getName(slot.sequence()),
                "left by a coordinator of another warehouse: delete it"));
      }
    }
    long baseSequence = audit.checkSlot(0);
    long firstSequence =
        baseSequence >= 0
            ? baseSequence + 1
            : listed.stream().filter(sequence -> sequence > 0).findFirst().orElse(1L);
    long lastSequence = listed.isEmpty() ? 0 : listed.getLast();
    long lastFlatSequence = Math.min(lastSequence, audit.names.lastFlatSequence());
    long lastSkippedSequence = Math.max(lastFlatSequence, audit.checkFloor());
    environment.runInParallel(
        LongStream.concat(
                LongStream.rangeClosed(firstSequence, lastFlatSequence),
                LongStream.rangeClosed(
                    Math.max(firstSequence, lastSkippedSequence + 1), lastSequence))
            .boxed()
            .toList(),
        audit::checkSlot);
    for (ObjectStore.ObjectInfo checkpoint : audit.store.list(LogStore.CHECKPOINT_PREFIX)) {
      audit.checkCheckpoint(checkpoint.name());
    }
    audit.checkParts(environment);
    Corruption lostTail =
        findLostTail(
            audit.store,
            audit.names,
            Math.max(baseSequence, listed.isEmpty() ? 0 : listed.getLast()));
    if (lostTail != null) {
      audit.corruptions.add(lostTail);
    }
    return List.copyOf(audit.corruptions);
  }

  private static List<SlotNames.ParsedName> listAllSlots(ObjectStore store) throws IOException {
    return store.list(SlotNames.PREFIX).stream()
        .map(object -> SlotNames.parse(object.name()))
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Long> selectSequences(List<SlotNames.ParsedName> slots, UUID warehouseId) {
    return slots.stream()
        .filter(slot -> slot.warehouseId() == null || slot.warehouseId().equals(warehouseId))
        .map(SlotNames.ParsedName::sequence)
        .sorted()
        .toList();
  }

  /** Takes the names from the last flat slot, or from the listing if that slot is damaged. */
  private static SlotNames findNames(ObjectStore store, List<SlotNames.ParsedName> slots)
      throws IOException {
    long lastFlatSequence =
        slots.stream()
            .filter(slot -> slot.warehouseId() == null)
            .mapToLong(SlotNames.ParsedName::sequence)
            .max()
            .orElse(0);
    Stored.Entry lastFlat =
        MaintenanceObjects.findIntact(
            store,
            SlotNames.PREFIX + LogStore.pad(lastFlatSequence),
            Envelope.ENTRY,
            Stored.Entry.parser());
    List<UUID> listedIds =
        slots.stream().map(SlotNames.ParsedName::warehouseId).filter(Objects::nonNull).toList();
    UUID warehouseId =
        lastFlat != null
            ? ValueCodec.decodeUuid(lastFlat.getWarehouseId())
            : listedIds.stream().findFirst().orElse(new UUID(0, 0));
    boolean isUpgraded =
        (lastFlat != null && lastFlat.getFormatVersion() > 0) || listedIds.contains(warehouseId);
    return new SlotNames(warehouseId, isUpgraded ? lastFlatSequence : Long.MAX_VALUE);
  }

  /**
   * Returns null unless an object proves that a missing entry after {@code tailSequence} existed. A
   * table object's name has a sequence that was committed before the object was written.
   */
  public static @Nullable Corruption findLostTail(
      ObjectStore store, SlotNames names, long tailSequence) throws IOException {
    Map<String, Long> sequencesByEvidence = new LinkedHashMap<>();
    sequencesByEvidence.put(
        "the object " + TailMarker.NAME,
        Objects.requireNonNullElse(TailMarker.findSequence(store, names.warehouseId()), 0L));
    sequencesByEvidence.put(
        "a summary", LogSummaries.listLastSequences(store).values().stream().reduce(0L, Math::max));
    sequencesByEvidence.put(
        "a table object",
        store.list(ObjectNames.DATA_PREFIX).stream()
            .map(object -> ObjectNames.parse(object.name()))
            .filter(Objects::nonNull)
            .mapToLong(ObjectNames.ParsedName::startSequence)
            .reduce(0, Math::max));
    Map.Entry<String, Long> last =
        Collections.max(sequencesByEvidence.entrySet(), Map.Entry.comparingByValue());
    String name = names.getName(last.getValue());
    return last.getValue() > tailSequence && store.get(name) == null
        ? new Corruption(
            name, "missing, although %s was written at that version".formatted(last.getKey()))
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
      corruptions.add(Corruption.of(names.getName(sequence), e));
      return -1;
    }
  }

  private Stored.Entry readEntry(long sequence) throws IOException {
    try {
      return names.parseEntry(sequence, store.getExisting(names.getName(sequence)));
    } catch (NoSuchFileException e) {
      if (LogFloor.isFreed(store, names, sequence)) {
        return Stored.Entry.newBuilder().setExpired(true).build();
      }
      throw e;
    }
  }

  /** Returns the floor, or 0 if its object is damaged. */
  private long checkFloor() throws IOException {
    try {
      return LogFloor.readSequence(store, names);
    } catch (WharfException e) {
      corruptions.add(Corruption.of(LogFloor.getName(names), e));
      return 0;
    }
  }

  private boolean hasExpired(long sequence) throws IOException {
    try {
      return readEntry(sequence).getExpired();
    } catch (NoSuchFileException | WharfException _) {
      return false;
    }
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

  /** A collector deletes a part only after it has expired the entry after its last checkpoint. */
  private void checkParts(Environment environment) throws IOException {
    for (Corruption corruption :
        new CheckpointParts(environment).checkParts(lastSequencesByPart.keySet())) {
      if (!hasExpired(requireNonNull(lastSequencesByPart.get(corruption.objectName())) + 1)) {
        corruptions.add(corruption);
      }
    }
  }

  private void checkCheckpoint(String name) {
    try {
      byte[] bytes = store.get(name);
      if (bytes != null) {
        Stored.Checkpoint checkpoint =
            Envelope.CHECKPOINT.unwrap(name, bytes, Stored.Checkpoint.parser());
        CheckpointParts.listNames(checkpoint)
            .forEach(part -> lastSequencesByPart.merge(part, checkpoint.getSequence(), Math::max));
      }
    } catch (IOException | WharfException e) {
      corruptions.add(Corruption.of(name, e));
    }
  }
}
