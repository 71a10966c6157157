package io.wharf.table.log;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.memory.HeapShare;
import io.wharf.storage.ObjectStore;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.LogTimeCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes log entries with their change manifests, and applies them to snapshots. Thread-safe. */
public final class EntryDecoder {
  private static final int PREFETCHED_MANIFESTS = 4;
  private static final int PREFETCHED_BYTES =
      Math.clamp(HeapShare.PREFETCHED_MANIFESTS.getBytes(), 1, Integer.MAX_VALUE);

  /** A manifest takes about six times its stored size while it is decoded, and four afterward. */
  static final int MAX_PREFETCHED_STORED_BYTES = PREFETCHED_BYTES / 8;

  private final ObjectStore store;
  private final LogSlots slots;
  private final Cache<String, Change> manifests =
      Caffeine.newBuilder()
          .maximumWeight(PREFETCHED_BYTES)
          .<String, Change>weigher(
              (_, change) ->
                  Math.clamp(
                      HeapSizes.estimateChange(change),
                      PREFETCHED_BYTES / PREFETCHED_MANIFESTS,
                      PREFETCHED_BYTES))
          .executor(Runnable::run)
          .build();

  EntryDecoder(ObjectStore store, LogSlots slots) {
    this.store = store;
    this.slots = slots;
  }

  /** Applies the entry after {@code previous}. Returns null if {@code bytes} is a stub. */
  @Nullable AppliedEntry applyEntry(Snapshot previous, byte[] bytes) throws IOException {
    return applyEntry(
        previous, slots.getNames().parseEntry(previous.getSequence() + 1, bytes), bytes);
  }

  /** Like {@link #applyEntry(Snapshot, byte[])}, where {@code entry} is the parsed bytes. */
  @Nullable AppliedEntry applyEntry(Snapshot previous, Stored.Entry entry, byte[] bytes)
      throws IOException {
    requireWarehouse(entry);
    if (entry.getExpired()) {
      return null;
    }
    SnapshotEditor editor =
        SnapshotEditor.beginEntryAt(
            previous, LogTimeCodec.decodeReading(entry), entry.getCommitter());
    editor.recordFormatVersion(entry.getFormatVersion());
    List<CommitRecord> commits = new ArrayList<>();
    List<String> manifestNames = new ArrayList<>();
    for (Stored.Statement statement : entry.getStatementsList()) {
      StatementSummary summary =
          new StatementSummary(
              ValueCodec.decodeUuid(statement.getId()),
              statement.getCommandTag(),
              statement.getRowCount(),
              IdempotencyCodec.decodeKey(statement));
      List<Change> changes = decodeChanges(statement, manifestNames);
      commits.add(
          statement.hasRefusal()
              ? editor.applyRefusal(
                  commits.size(),
                  summary,
                  new CommitOutcome.Aborted(
                      SqlState.valueOf(statement.getRefusal().getSqlState()),
                      statement.getRefusal().getMessage()))
              : editor.applyStatement(commits.size(), summary, changes));
    }
    return new AppliedEntry(editor.build(), commits, manifestNames, bytes);
  }

  /** See {@link CommitLog#replayCommits}. */
  AppliedEntry replayCommits(Snapshot previous, int maxCommitCount) throws IOException {
    long sequence = previous.getSequence() + 1;
    byte[] bytes = slots.readFilledSlot(sequence);
    Stored.Entry entry = slots.getNames().parseEntry(sequence, bytes);
    List<Stored.Statement> prefix =
        entry.getStatementsList().stream().limit(maxCommitCount).toList();
    AppliedEntry applied =
        applyEntry(
            previous, entry.toBuilder().clearStatements().addAllStatements(prefix).build(), bytes);
    if (applied == null) {
      throw LogStore.createExpiredError(sequence);
    }
    return applied;
  }

  /**
   * Reads a manifest before its entry arrives, and keeps it until that entry is applied. It skips a
   * large one: no entry may ever name it, and this node may hold its whole statement already.
   */
  public void prefetchManifest(String name) throws IOException {
    byte[] bytes = store.getExisting(name);
    if (bytes.length <= MAX_PREFETCHED_STORED_BYTES) {
      manifests.put(name, decodeManifest(name, bytes));
    }
  }

  /** Reads the changes of a committed entry without applying them; 72000 if it has expired. */
  LoggedChanges readChanges(long sequence) throws IOException {
    Stored.Entry entry = slots.getNames().parseEntry(sequence, slots.readFilledSlot(sequence));
    requireWarehouse(entry);
    if (entry.getExpired()) {
      throw LogStore.createExpiredError(sequence);
    }
    List<Change> changes = new ArrayList<>();
    List<String> manifestNames = new ArrayList<>();
    for (Stored.Statement statement : entry.getStatementsList()) {
      changes.addAll(decodeChanges(statement, manifestNames));
    }
    return new LoggedChanges(sequence, changes, manifestNames);
  }

  /** Also adds the names of the statement's manifests to {@code manifestNames}. */
  private List<Change> decodeChanges(Stored.Statement statement, List<String> manifestNames)
      throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Stored.Change change : statement.getChangesList()) {
      if (change.hasManifestName()) {
        manifestNames.add(change.getManifestName());
        Change prefetched = manifests.asMap().remove(change.getManifestName());
        changes.add(prefetched != null ? prefetched : readManifest(change.getManifestName()));
      } else if (!change.hasIdempotency()
          && !change.hasProposeCoordinators()
          && !change.hasActivateCoordinators()) {
        changes.add(ChangeCodec.decode(change));
      }
    }
    return changes;
  }

  private Change readManifest(String name) throws IOException {
    return decodeManifest(name, store.getExisting(name));
  }

  private static Change decodeManifest(String name, byte[] bytes) {
    return ChangeCodec.decode(Envelope.MANIFEST.unwrap(name, bytes, Stored.Change.parser()));
  }

  void forgetManifests() {
    manifests.invalidateAll();
  }

  private void requireWarehouse(Stored.Entry entry) {
    SlotNames names = slots.getNames();
    names.requireWarehouse(
        names.getName(entry.getSequence()), ValueCodec.decodeUuid(entry.getWarehouseId()));
  }
}
