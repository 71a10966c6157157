package io.wharf.table.testing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Committer;
import io.wharf.table.commit.Submission;
import io.wharf.table.commit.Transaction;
import io.wharf.table.commit.Validator;
import io.wharf.table.format.Envelope;
import io.wharf.table.gc.CollectionReport;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A single-threaded coordinator with table {@code t}, whose tests fix the interleaving. */
public final class TestNode {
  public static final long TABLE_ID = 7;
  public static final int SEGMENT_ENTRIES = 16;

  private static final int MAX_INLINE_POSITION_DELETES = 1000;
  private static final int MAX_COMMIT_ROUNDS = 10;

  public final InterceptingStore store;
  public final CommitLog log;
  public final LogSummaries summaries;
  public final GarbageCollector collector;
  public final FakeEngine engine;
  public final Validator validator;
  public final Committer committer;
  public final AtomicLong clockMillis;

  /** This node's wall clock minus {@link #clockMillis}, which is the real time. */
  public final AtomicLong clockErrorMillis = new AtomicLong();

  public int evaluationCount;

  private final ObjectStore sharedStore;
  private final SplittableRandom random;

  public TestNode(ObjectStore sharedStore, SplittableRandom random, AtomicLong clockMillis)
      throws IOException {
    this.sharedStore = sharedStore;
    this.random = random;
    this.clockMillis = clockMillis;
    store = new InterceptingStore(sharedStore);
    Environment environment =
        new Environment(
            store,
            random,
            () -> clockMillis.get() + clockErrorMillis.get(),
            clockMillis::get,
            Runnable::run);
    log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
    // Like a listed coordinator, it needs no request for the floor above its watermark.
    log.setFloorWaitsForNode(_ -> true);
    summaries = new LogSummaries(log, SEGMENT_ENTRIES);
    collector = new GarbageCollector(log, summaries, this::commitOrThrow);
    engine = new FakeEngine(environment, MAX_INLINE_POSITION_DELETES);
    validator =
        new Validator(
            log,
            (read, files) -> {
              evaluationCount++;
              return engine.matchesAnyRow(read, files);
            },
            _ -> {});
    committer = new Committer(validator, "node");
  }

  /** Creates a warehouse whose table holds ids 1 to {@code rowCount} with v = 0, in two files. */
  public static TestNode create(int rowCount) throws IOException {
    TestNode node =
        new TestNode(new MemoryObjectStore(), new SplittableRandom(1), new AtomicLong(1000));
    node.commitOrThrow(
        node.prepareChanges(new Change.CreateTable(FakeEngine.defineTable(TABLE_ID, "t", 1))));
    node.commitOrThrow(node.prepareInsert(createRows(1, rowCount / 2)));
    node.commitOrThrow(node.prepareInsert(createRows(rowCount / 2 + 1, rowCount)));
    return node;
  }

  public static List<Row> createRows(long firstId, long lastId) {
    return LongStream.rangeClosed(firstId, lastId).mapToObj(id -> new Row(id, 0)).toList();
  }

  /** Starts another node on the same store, with nothing in memory. */
  public TestNode startPeer() throws IOException {
    return new TestNode(sharedStore, random.split(), clockMillis);
  }

  /** Returns the newest snapshot as its checkpoint restores it. */
  public Snapshot restoreCheckpoint() {
    return CheckpointCodec.decodeMessage(
        CheckpointCodec.encodeMessage(log.getLatest(), Set.of()).build(),
        Envelope.CHECKPOINT.getCurrentVersion(),
        Map.of());
  }

  public List<Row> readRows() {
    return engine.readTable(log.getLatest(), TABLE_ID);
  }

  public TableState getTable() {
    return log.getLatest().findTable(TABLE_ID);
  }

  public CommitRequest prepareChanges(Change... changes) {
    return prepare(_ -> new FakeEngine.Effects(List.of(), List.of(changes)));
  }

  public CommitRequest prepareInsert(List<Row> rows) {
    return prepare(snapshot -> engine.insert(snapshot, TABLE_ID, rows));
  }

  public CommitRequest prepareDelete(Filter filter) {
    return prepareUpdate(filter, _ -> null);
  }

  public CommitRequest prepareIncrement(Filter filter) {
    return prepareUpdate(filter, row -> new Row(row.id(), row.value() + 1));
  }

  public CommitRequest prepareUpdate(Filter filter, UnaryOperator<Row> update) {
    return prepare(snapshot -> modify(snapshot, filter, update));
  }

  public FakeEngine.Effects modify(Snapshot snapshot, Filter filter, UnaryOperator<Row> update) {
    return engine.modify(
        snapshot, TABLE_ID, filter, engine.scan(snapshot, TABLE_ID, filter), update, true);
  }

  /** Rewrites all files into three. */
  public CommitRequest prepareCompaction(boolean sorts) {
    TableState table = getTable();
    return prepareChanges(
        engine.rewrite(
            log.getLatest(),
            TABLE_ID,
            table.getFiles(),
            sorts,
            (int) table.getLiveRowCount() / 3 + 1));
  }

  public CommitRequest prepare(Function<Snapshot, FakeEngine.Effects> statement) {
    Transaction transaction = new Transaction(validator, false);
    execute(transaction, statement);
    return transaction.toRequest("TEST", 1, null);
  }

  public void execute(Transaction transaction, Function<Snapshot, FakeEngine.Effects> statement) {
    FakeEngine.Effects effects = statement.apply(transaction.beginStatement(log.getLatest()));
    transaction.record(effects.reads(), effects.changes());
  }

  public CommitOutcome commit(CommitRequest request) {
    return commitTogether(request).getFirst();
  }

  public CommitOutcome resubmit(CommitRequest request) {
    return submit(List.of(new Submission(request, true, null))).getFirst();
  }

  /** Offers all of {@code requests} to one log entry. */
  public List<CommitOutcome> commitTogether(CommitRequest... requests) {
    return submit(
        Arrays.stream(requests).map(request -> new Submission(request, false, null)).toList());
  }

  public List<CommitOutcome> submit(List<Submission> submissions) {
    for (int round = 0; round < MAX_COMMIT_ROUNDS; round++) {
      submissions.stream()
          .filter(submission -> submission.getOutcome() == null)
          .forEach(validator::prepare);
      committer.commit(
          submissions.stream().filter(submission -> submission.getOutcome() == null).toList());
    }
    return submissions.stream().map(submission -> requireNonNull(submission.getOutcome())).toList();
  }

  public void commitOrThrow(CommitRequest request) {
    assertThat(commit(request)).isInstanceOf(CommitOutcome.Committed.class);
  }

  public CollectionReport collect(Duration retention, boolean dryRun) throws IOException {
    return collector.collect(OptionalLong.empty(), retention, dryRun);
  }

  /** Checks the rows now, after a compaction, and on a restarted node. */
  public void assertRows(List<Row> expected) throws IOException {
    log.readToTail();
    assertThat(getTable().getLiveRowCount()).isEqualTo(expected.size());
    assertThat(readRows()).isEqualTo(expected);
    assertThat(startPeer().readRows()).isEqualTo(expected);
    commitOrThrow(prepareCompaction(false));
    assertThat(startPeer().readRows()).isEqualTo(expected);
  }

  public static void assertRefused(CommitOutcome outcome, SqlState expected) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            CommitOutcome.Aborted.class,
            refused -> assertThat(refused.sqlState()).isEqualTo(expected));
  }

  public static void assertThrows(SqlState expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState()).isEqualTo(expected));
  }
}
