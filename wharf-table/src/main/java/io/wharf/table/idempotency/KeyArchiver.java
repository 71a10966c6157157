package io.wharf.table.idempotency;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.model.Change;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves the recent idempotency keys of the snapshot to a new run, and merges runs, so that their
 * number grows with the logarithm of the key count. Any number may run; one thread calls each.
 *
 * <p>Invariant: a run is logged only after all of its parts are stored, with every key of what it
 * replaces.
 */
public final class KeyArchiver {
  /** About 1,000 keys. */
  static final int FLUSH_BYTES = 128 << 10;

  static final int MERGED_RUN_COUNT = 8;

  /** A run expires with its newest key, so this bounds how long it holds expired ones. */
  private static final Duration MAX_RUN_SPAN = Duration.ofDays(2);

  private final CommitLog log;
  private final Environment environment;
  private final Consumer<Change.ArchiveKeys> committer;
  private final Set<Long> damagedRunIds = new HashSet<>();

  /** A failed merge leaves orphan objects, so it is repeated only after the next flush. */
  private boolean mayMerge = true;

  /**
   * Creates an archiver.
   *
   * @param committer commits a change and applies it to {@code log}, or throws
   */
  public KeyArchiver(CommitLog log, Consumer<Change.ArchiveKeys> committer) {
    this.log = log;
    this.committer = committer;
    environment = log.getEnvironment();
  }

  /** Runs at most one flush and one merge. */
  public void archiveIfDue() throws IOException {
    Snapshot snapshot = log.getLatest();
    if (snapshot.getIdempotencyKeys().getRecentBytes() >= FLUSH_BYTES) {
      committer.accept(new Change.ArchiveKeys(flushRecentKeys(snapshot), List.of()));
      mayMerge = true;
      snapshot = log.getLatest();
    }
    List<KeyRun> inputs = selectMergeInputs(snapshot.getIdempotencyKeys().getRuns());
    if (mayMerge && !inputs.isEmpty()) {
      mayMerge = false;
      committer.accept(
          new Change.ArchiveKeys(
              mergeRuns(snapshot.getSequence(), inputs), inputs.stream().map(KeyRun::id).toList()));
      mayMerge = true;
    }
  }

  /** Returns consecutive runs of one level, or none. */
  private List<KeyRun> selectMergeInputs(List<KeyRun> runs) {
    for (int end = MERGED_RUN_COUNT; end <= runs.size(); end++) {
      List<KeyRun> inputs = runs.subList(end - MERGED_RUN_COUNT, end);
      KeyRun oldest = inputs.getFirst();
      if (inputs.getLast().newestMillis() - oldest.oldestMillis() <= MAX_RUN_SPAN.toMillis()
          && inputs.stream()
              .allMatch(
                  run -> run.level() == oldest.level() && !damagedRunIds.contains(run.id()))) {
        return inputs;
      }
    }
    return List.of();
  }

  private KeyRun flushRecentKeys(Snapshot snapshot) throws IOException {
    IdempotencyKeys keys = snapshot.getIdempotencyKeys();
    LongSummaryStatistics times =
        keys.getRecentEntries().stream()
            .mapToLong(IdempotencyKeys.Entry::runningMillis)
            .summaryStatistics();
    KeyCursor cursor = new KeyCursor(0, List.of());
    cursor.addKeys(keys.getRecentEntries().stream().map(IdempotencyCodec::encodeEntry).toList());
    return writeRun(
        snapshot.getSequence(),
        new Content(snapshot.getSequence(), times, 0, times.getCount(), keys.getRecentBytes()),
        List.of(cursor));
  }

  private KeyRun mergeRuns(long startSequence, List<KeyRun> inputs) throws IOException {
    LongSummaryStatistics times = new LongSummaryStatistics();
    for (KeyRun input : inputs) {
      times.accept(input.oldestMillis());
      times.accept(input.newestMillis());
    }
    return writeRun(
        startSequence,
        new Content(
            inputs.getLast().lastSequence(),
            times,
            inputs.getFirst().level() + 1,
            inputs.stream().mapToLong(KeyRun::keyCount).sum(),
            inputs.stream().mapToLong(KeyRun::byteCount).sum()),
        inputs.stream().map(run -> new KeyCursor(run.id(), run.listPartNames())).toList());
  }

  /** What is known of a run before it is written. See {@link KeyRun}. */
  private record Content(
      long lastSequence, LongSummaryStatistics times, int level, long keyCount, long byteCount) {}

  /** Holds one part of each input and of the output in memory. */
  private KeyRun writeRun(long startSequence, Content content, List<KeyCursor> inputs)
      throws IOException {
    long id = environment.random().nextLong();
    KeyPart.Layout layout = KeyPart.Layout.of(content.keyCount(), content.byteCount());
    int indexBytes = 0;
    for (int partIndex = 0; partIndex < layout.partCount(); partIndex++) {
      List<KeyPart.Key> keys = new ArrayList<>();
      for (KeyCursor input : inputs) {
        input.moveKeys(partIndex, layout.partCount(), keys);
      }
      String name = KeyRun.formatPartName(id, startSequence, partIndex);
      List<ByteBuffer> buffers = KeyPart.encode(name, layout, keys);
      indexBytes = buffers.getFirst().remaining();
      environment.store().put(name, buffers);
    }
    return new KeyRun(
        id,
        startSequence,
        content.lastSequence(),
        content.times().getMin(),
        content.times().getMax(),
        content.level(),
        content.keyCount(),
        content.byteCount(),
        layout.partCount(),
        indexBytes);
  }

  /** Yields keys in the order of their hashes. */
  private final class KeyCursor {
    private final long runId;
    private final Deque<String> unreadPartNames;
    private final Deque<KeyPart.Key> keys = new ArrayDeque<>();

    KeyCursor(long runId, List<String> partNames) {
      this.runId = runId;
      unreadPartNames = new ArrayDeque<>(partNames);
    }

    void addKeys(List<Stored.Checkpoint.Result> stored) {
      stored.stream()
          .map(KeyPart.Key::of)
          .sorted(Comparator.comparing(key -> key.hash().position(), Long::compareUnsigned))
          .forEachOrdered(keys::add);
    }

    /** Moves the keys that belong to the output's part {@code partIndex} to {@code target}. */
    void moveKeys(int partIndex, int partCount, List<KeyPart.Key> target) {
      while (!keys.isEmpty() || !unreadPartNames.isEmpty()) {
        if (keys.isEmpty()) {
          readPart(unreadPartNames.removeFirst());
        } else if (keys.getFirst().hash().getPartIndex(partCount) == partIndex) {
          target.add(keys.removeFirst());
        } else {
          return;
        }
      }
    }

    private void readPart(String name) {
      try {
        addKeys(KeyPart.decodeKeys(name, environment.store().getExisting(name)));
      } catch (IOException | WharfException e) {
        WharfException failure = WharfException.from(e);
        if (failure.getSqlState() == SqlState.DATA_CORRUPTED
            || Corruption.isMissingObject(failure)) {
          damagedRunIds.add(runId);
        }
        throw failure;
      }
    }
  }
}
