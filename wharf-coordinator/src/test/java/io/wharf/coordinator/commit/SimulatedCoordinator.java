package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages;
import io.wharf.protocol.commit.CommitMessages.LogReport;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** One process with the production {@link CommitService}, and the statements of its clients. */
final class SimulatedCoordinator {
  final SimulatedProcess process;
  final SimulatedStore store;

  /** Null until {@link #start} has returned. */
  CommitService service;

  private final EventLoop loop;
  private final CommitOracle oracle;
  private final CommitBug bug;
  private final DoubleSupplier faultProbability;

  SimulatedCoordinator(
      EventLoop loop,
      SimulatedProcess process,
      ObjectStore sharedStore,
      CommitOracle oracle,
      CommitBug bug,
      DoubleSupplier faultProbability) {
    this.loop = loop;
    this.process = process;
    this.store = new SimulatedStore(sharedStore, loop, process, faultProbability);
    this.oracle = oracle;
    this.bug = bug;
    this.faultProbability = faultProbability;
    process.getTransport().setInterceptor((_, request, sender) -> sendWithBug(request, sender));
  }

  void start(List<NodeAddress> coordinators, JoinOptions options, ExitDetector exitDetector) {
    // wharf-table joins the calls that it gives to its executor, so they run in the calling fiber.
    Environment environment =
        Environment.createSteady(
            store, loop.getRandom(), () -> loop.getNanos() / 1_000_000, Runnable::run);
    CommitRuntime runtime =
        new CommitRuntime(process.getTransport(), process, process, process, exitDetector);
    service = CommitService.start(environment, runtime, coordinators, options, this::matchesAnyRow);
  }

  /** Runs the event loop until {@code statement} has ended on this process. */
  void runToCompletion(Consumer<SimulatedCoordinator> statement) {
    CompletableFuture<Void> end = CompletableFuture.runAsync(() -> statement.accept(this), process);
    assertThat(loop.runUntil(end::isDone, MINUTES.toNanos(1))).as("the statement ends").isTrue();
    Completions.join(end);
  }

  /** Runs a query, an insert, or a statement that replaces all rows of a key by a new one. */
  void runRandomStatement() {
    long key = loop.getRandom().nextInt(CommitOracle.KEY_COUNT);
    Transaction transaction = service.begin(false);
    Duration lockTimeout =
        loop.drawElement(List.of(Duration.ZERO, Duration.ofMillis(100), Duration.ofSeconds(1)));
    switch (loop.getRandom().nextInt(8)) {
      case 0, 1 -> write(transaction, key, false, lockTimeout);
      case 2, 3 -> write(transaction, key, true, lockTimeout);
      case 4 -> {
        try (ReservationLease lease =
            service.reserve(
                new Reservation(
                    transaction.getId(),
                    transaction.getSnapshotSequence(),
                    List.of(TestCluster.TABLE_ID),
                    List.of(TestCluster.createRead(key)),
                    false),
                Set.of(),
                lockTimeout,
                () -> {})) {
          lease.setIdle(loop.drawBoolean(0.1));
          process.sleep(loop.drawNanos(MILLISECONDS.toNanos(1), SECONDS.toNanos(3)));
          write(transaction, key, true, lockTimeout);
        }
      }
      default -> oracle.readFreshSnapshot(service);
    }
  }

  void write(Transaction transaction, long key, boolean replacesRows, Duration lockTimeout) {
    Snapshot snapshot = transaction.beginStatement(oracle.readFreshSnapshot(service));
    Set<Long> replacedRows =
        replacesRows ? CommitOracle.selectRows(CommitOracle.listRows(snapshot), key) : null;
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    if (replacesRows) {
      replacedRows.forEach(
          fileId -> positionDeletes.put(fileId, DeletionVector.of(RoaringBitmap.bitmapOf(0))));
    }
    long row = oracle.beginWrite(key, replacedRows);
    ColumnStatistics statistics = new ColumnStatistics(1, Value.of(key), Value.of(key), 0, 0, null);
    DataFile file =
        new DataFile(
            row,
            row + ".parquet",
            1,
            1,
            0,
            List.of(),
            List.of(statistics),
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null);
    transaction.record(
        replacesRows ? List.of(TestCluster.createRead(key)) : List.of(),
        List.of(new Change.WriteRows(TestCluster.TABLE_ID, 1, List.of(file), positionDeletes)));
    try {
      oracle.recordCommit(
          row, service.commit(transaction.toRequest("TEST", 1, null), lockTimeout).sequence());
      loop.countEvent("Committed");
    } catch (WharfException e) {
      oracle.recordFailure(row, e);
      throw e;
    }
  }

  private boolean matchesAnyRow(ScanRead read, List<FileVersion> files) {
    process.sleep(loop.drawNanos(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(50)));
    if (loop.drawBoolean(faultProbability.getAsDouble())) {
      throw new WharfException(SqlState.IO_ERROR, "injected failure of a row check");
    }
    long key = ByteBuffer.wrap(read.predicate()).getLong();
    return files.stream()
            .anyMatch(
                file ->
                    file.getLiveRowCount() > 0 && file.file().id() % CommitOracle.KEY_COUNT == key)
        && bug != CommitBug.NO_PHANTOM_CHECK;
  }

  private CompletableFuture<?> sendWithBug(
      Request<?> request, Function<Request<?>, CompletableFuture<?>> sender) {
    return switch (request) {
      case CommitMessages.GetLogSequence _ when bug == CommitBug.STALE_PEER_REPORT ->
          sender
              .apply(request)
              .thenApply(LogReport.class::cast)
              .thenApply(report -> new LogReport(report.incarnationId(), report.sequence() - 1));
      case CommitMessages.SubmitCommit submit when bug == CommitBug.UNMARKED_RESUBMISSION ->
          sender.apply(replaceRequest(submit, submit.request(), false));
      case CommitMessages.SubmitCommit submit
          when bug == CommitBug.RESUBMISSION_WITH_NEW_ID
              && submit.resubmitted()
              && submit.request().reads().isEmpty() -> {
        Change[] changes = submit.request().changes().toArray(Change[]::new);
        yield sender.apply(
            replaceRequest(
                submit,
                CommitRequest.of(submit.request().snapshotSequence(), "TEST", changes),
                true));
      }
      default -> sender.apply(request);
    };
  }

  private static CommitMessages.SubmitCommit replaceRequest(
      CommitMessages.SubmitCommit submit, CommitRequest request, boolean resubmitted) {
    return new CommitMessages.SubmitCommit(
        request,
        submit.leaderSequence(),
        resubmitted,
        submit.takesLeadership(),
        submit.abortRequest());
  }
}
