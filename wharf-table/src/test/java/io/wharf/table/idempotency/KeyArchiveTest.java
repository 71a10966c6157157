package io.wharf.table.idempotency;

import static io.wharf.table.testing.TestNode.assertRefused;
import static io.wharf.table.testing.TestNode.assertThrows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Snapshot;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Submission;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.log.Corruption;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyRun;
import io.wharf.table.model.StatementSummary;
import io.wharf.table.model.StoredWrites;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key refuses a second commit for its whole retention, wherever it is stored. */
class KeyArchiveTest {
  /** Large results let few keys fill a run, and two merges fill several parts. */
  private static final StoredWrites WRITES =
      new StoredWrites(
          List.of(
              new StoredWrites.Result(
                  StoredWrites.Effect.PERMANENT, "COPY 1", List.of("x".repeat(4000)), 2),
              new StoredWrites.Result(
                  StoredWrites.Effect.FAILED, "UNIQUE_VIOLATION", List.of(), 0)),
          List.of(new StoredWrites.Repetition(0, 3)),
          List.of(-1L, 2L, 3L),
          List.of(new StoredWrites.Discarded(-4, 1)),
          List.of(TestNode.TABLE_ID));

  private static final int KEYS_PER_FLUSH = KeyArchiver.FLUSH_BYTES / WRITES.estimateBytes() + 1;

  private final Map<String, CommitOutcome> outcomes = new HashMap<>();
  private TestNode node;

  @BeforeEach
  void createWarehouse() throws IOException {
    node = new TestNode(new MemoryObjectStore(), new SplittableRandom(1), new AtomicLong(1000));
  }

  @Test
  void everyKeySurvivesMergesCollectionRestartAndRestore() throws IOException {
    addRuns(73);
    assertThat(getKeys().getRuns()).extracting(KeyRun::level).containsExactly(2, 1, 0);
    assertThat(getKeys().getRuns().getFirst().partCount()).isGreaterThan(1);
    commitKeys(1);
    assertThat(
            Envelope.CHECKPOINT.wrap(
                CheckpointCodec.encodeMessage(node.log.getLatest(), Set.of()).build()))
        .hasSizeLessThan(8000);
    node.collect(Duration.ZERO, false);
    assertThat(listStoredParts()).containsExactlyInAnyOrderElementsOf(getKeys().listObjectNames());
    assertThat(Verifier.verify(node.store, true).corruptions()).isEmpty();
    node = node.startPeer();
    assertKeysCommitted();

    ObjectStore backup = new MemoryObjectStore();
    ObjectStore restored = new MemoryObjectStore();
    Backup.run(node.store, backup, false);
    Restore.run(backup, restored, null, false);
    node = new TestNode(restored, new SplittableRandom(2), node.clockMillis);
    assertKeysCommitted();
  }

  @Test
  void keyLastsSevenDaysOfRunningTimeAndThenFreesItsObjects() throws IOException {
    addRuns(9);
    commitKeys(1);
    passTime(IdempotencyKeys.RETENTION);
    assertKeysCommitted();
    passTime(Duration.ofMillis(1));
    outcomes.keySet().forEach(name -> assertThat(findEntry(name)).isNull());
    passTime(Duration.ofDays(2));
    passTime(Duration.ofDays(2));
    assertThat(getKeys().getRecentBytes()).isZero();
    assertThat(listStoredParts()).isEmpty();
    assertThat(node.commit(createRequest("0")))
        .isInstanceOf(CommitOutcome.Committed.class)
        .isNotEqualTo(outcomes.get("0"));
  }

  @Test
  void wallClockExpiresNoKey() throws IOException {
    addRuns(1);
    commitKeys(1);
    for (int step = 1; step <= 20; step++) {
      node.clockErrorMillis.set(Duration.ofDays(step % 4 == 0 ? 0 : 100L * step).toMillis());
      commitKeys(1);
      node.collect(Duration.ZERO, false);
    }
    assertKeysCommitted();
  }

  @Test
  void collectionKeepsTheRunsOfRetainedVersions() throws IOException {
    addRuns(7);
    List<String> replacedNames = getKeys().listObjectNames();
    long oldestSequence = node.log.getLatest().getSequence();
    node.clockMillis.addAndGet(Duration.ofHours(30).toMillis());
    addRuns(1);
    passTime(Duration.ofHours(1));
    assertThat(getKeys().getRuns()).hasSize(1);
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence())
        .isEqualTo(oldestSequence);
    assertThat(listStoredParts()).containsAll(replacedNames);
    assertThat(Verifier.verify(node.store, true).corruptions()).isEmpty();
  }

  @Test
  void newKeysRarelyReadTheStoreAndRetriesReadOneBlock() throws IOException {
    addRuns(73);
    node = node.startPeer();
    node.validator.getKeyFinder().prefetchIndexes();
    AtomicLong readCount = node.store.countReads();
    assertThat(findEntry("0")).isNotNull();
    assertThat(readCount.getAndSet(0)).isOne();
    IntStream.range(0, 10_000).forEach(index -> assertThat(findEntry("new" + index)).isNull());
    assertThat(readCount.get()).isLessThan(100);
  }

  @Test
  void findsKeysIfNoIndexFitsIntoTheCache() throws IOException {
    addRuns(9);
    KeyFinder finder = new KeyFinder(node.log, 1);
    outcomes
        .keySet()
        .forEach(name -> assertThat(finder.findEntry(node.log.getLatest(), name, -1)).isNotNull());
  }

  @Test
  void commitThreadDefersKeyThatWasArchivedAfterItsPreparation() throws IOException {
    Submission submission = new Submission(createRequest("0"), false, null);
    node.validator.prepare(submission);
    addRuns(1);
    long sequence = node.log.getLatest().getSequence();
    AtomicLong readCount = node.store.countReads();
    node.committer.commit(List.of(submission));
    assertThat(readCount.get()).isZero();
    assertThat(submission.getOutcome()).isNull();
    assertThat(node.submit(List.of(submission))).containsExactly(outcomes.get("0"));
    assertThat(node.log.getLatest().getSequence()).isEqualTo(sequence);
  }

  @Test
  void staleNodeFindsKeyAfterCollectionOfItsRun() throws IOException {
    addRuns(7);
    TestNode peer = node.startPeer();
    Snapshot stale = peer.log.getLatest();
    addRuns(1);
    node.collect(Duration.ZERO, false);
    assertThat(listStoredParts())
        .doesNotContainAnyElementsOf(stale.getIdempotencyKeys().listObjectNames());
    assertThat(peer.validator.getKeyFinder().findEntry(stale, "0", -1)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "missing, IO_ERROR",
    "truncated, IO_ERROR",
    "filter, DATA_CORRUPTED",
    "blocks, DATA_CORRUPTED",
    "other, DATA_CORRUPTED"
  })
  void damagedPartRefusesItsKeysUntilItIsRepaired(String damage, SqlState expected)
      throws IOException {
    addRuns(2);
    KeyRun run = getKeys().getRuns().getFirst();
    String name = run.getPartName(0);
    byte[] intact = node.store.getExisting(name);
    byte[] damaged = intact.clone();
    switch (damage) {
      case "truncated" -> damaged = Arrays.copyOf(intact, run.indexBytes());
      case "filter" -> Arrays.fill(damaged, 100, 140, (byte) 0);
      case "blocks" -> Arrays.fill(damaged, run.indexBytes(), damaged.length, (byte) 0);
      default -> damaged = node.store.getExisting(getKeys().getRuns().getLast().getPartName(0));
    }
    node.store.put(name, List.of(ByteBuffer.wrap(damaged)));
    if (damage.equals("missing")) {
      node.store.delete(name);
    }
    node = node.startPeer();
    assertRefused(node.commit(createRequest("0")), expected);
    assertThat(node.resubmit(createRequest("0"))).isInstanceOf(CommitOutcome.Unknown.class);
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("keyless")));
    assertThat(Verifier.verify(node.store, false).corruptions())
        .extracting(Corruption::objectName)
        .containsExactly(name);
    assertThatThrownBy(() -> Backup.run(node.store, new MemoryObjectStore(), false))
        .hasMessageContaining(name);
    node.store.put(name, List.of(ByteBuffer.wrap(intact)));
    assertKeysCommitted();
  }

  @Test
  void damagedRunIsKeptAndDoesNotStopOtherMerges() throws IOException {
    addRuns(7);
    KeyRun damaged = getKeys().getRuns().getFirst();
    commitKeys(KEYS_PER_FLUSH);
    node.store.delete(damaged.getPartName(0));
    KeyArchiver archiver = createArchiver();
    assertThrows(SqlState.IO_ERROR, archiver::archiveIfDue);
    commitKeys(KEYS_PER_FLUSH);
    archiver.archiveIfDue();
    assertThat(getKeys().getRuns()).hasSize(2).startsWith(damaged);
  }

  @Test
  void refusesNewKeysOnlyUntilTheRecentOnesAreArchived() throws IOException {
    while (getKeys().getRecentBytes() < 16 << 20) {
      commitKeys(1);
    }
    assertRefused(node.commit(createRequest("new")), SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    createArchiver().archiveIfDue();
    node.commitOrThrow(createRequest("new"));
    assertKeysCommitted();
  }

  /** Delayed archivers race with each other, with commits, collections and restarts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomHistoryLosesNoKey(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<CommitRequest> delayed = new ArrayList<>();
    commitKeys(1);
    for (int step = 0; step < 400; step++) {
      int choice = random.nextInt(40);
      if (choice < 12) {
        commitKeys(1 + random.nextInt(KEYS_PER_FLUSH));
      } else if (choice < 24) {
        new KeyArchiver(node.log, change -> delayed.add(node.prepareChanges(change)))
            .archiveIfDue();
      } else if (choice < 38 && !delayed.isEmpty()) {
        CommitOutcome outcome = node.commit(delayed.remove(random.nextInt(delayed.size())));
        if (!(outcome instanceof CommitOutcome.Committed)) {
          assertRefused(outcome, SqlState.SNAPSHOT_TOO_OLD);
        }
      } else if (choice == 38) {
        node.collect(Duration.ZERO, false);
      } else if (choice == 39) {
        IdempotencyKeys expected = getKeys();
        node = node.startPeer();
        assertThat(getKeys().getRuns()).isEqualTo(expected.getRuns());
        assertThat(getKeys().getRecentEntries())
            .containsExactlyElementsOf(expected.getRecentEntries());
      }
      String name = Integer.toString(random.nextInt(outcomes.size()));
      assertThat(node.commit(createRequest(name))).isEqualTo(outcomes.get(name));
    }
    assertThat(getKeys().getRuns()).anyMatch(run -> run.level() > 0);
    assertKeysCommitted();
    assertThat(Verifier.verify(node.store, true).corruptions()).isEmpty();
  }

  @Test
  void keyStoredWithoutDigestMatchesNoTransaction() {
    IdempotencyKeys.Entry entry =
        IdempotencyCodec.decodeEntry(
            Stored.Checkpoint.Result.newBuilder()
                .setIdempotencyKey("job")
                .setSequence(4)
                .setCommandTag("INSERT 0 3")
                .build());
    assertThat(entry.runningMillis()).isZero();
    assertThat(entry.isRepeatedBy("any")).isFalse();
    assertThat(entry.isRepeatedBy("")).isFalse();
    assertThat(entry.createReuseError()).hasMessageContainingAll("version 4", "INSERT 0 3");
  }

  private void passTime(Duration duration) throws IOException {
    node.clockMillis.addAndGet(duration.toMillis());
    node.commitOrThrow(node.prepareChanges());
    node.collector.collectExpired(Duration.ofDays(1));
  }

  private void addRuns(int flushCount) throws IOException {
    KeyArchiver archiver = createArchiver();
    for (int flush = 0; flush < flushCount; flush++) {
      commitKeys(KEYS_PER_FLUSH);
      archiver.archiveIfDue();
    }
  }

  private KeyArchiver createArchiver() {
    return new KeyArchiver(node.log, change -> node.commitOrThrow(node.prepareChanges(change)));
  }

  private void commitKeys(int keyCount) {
    List<String> names =
        IntStream.range(outcomes.size(), outcomes.size() + keyCount)
            .mapToObj(Integer::toString)
            .toList();
    List<CommitOutcome> results =
        node.commitTogether(names.stream().map(this::createRequest).toArray(CommitRequest[]::new));
    assertThat(results).hasOnlyElementsOfType(CommitOutcome.Committed.class);
    IntStream.range(0, keyCount)
        .forEach(index -> outcomes.put(names.get(index), results.get(index)));
  }

  private CommitRequest createRequest(String name) {
    IdempotencyKey key = new IdempotencyKey(name, "digest", false, WRITES);
    return CommitRequest.of(
        new StatementSummary(node.log.getEnvironment().createId(), "COPY 1", 1, key),
        node.log.getLatest().getSequence(),
        List.of());
  }

  private void assertKeysCommitted() {
    outcomes.forEach(
        (name, outcome) -> {
          assertThat(node.commit(createRequest(name))).isEqualTo(outcome);
          assertThat(requireNonNull(findEntry(name)).key().writes()).isEqualTo(WRITES);
        });
  }

  private IdempotencyKeys.@Nullable Entry findEntry(String name) {
    return node.validator.getKeyFinder().findEntry(node.log.getLatest(), name, -1);
  }

  private IdempotencyKeys getKeys() {
    return node.log.getLatest().getIdempotencyKeys();
  }

  private List<String> listStoredParts() throws IOException {
    return node.store.list(ObjectNames.getTablePrefix(KeyRun.TABLE_ID)).stream()
        .map(ObjectStore.ObjectInfo::name)
        .toList();
  }
}
