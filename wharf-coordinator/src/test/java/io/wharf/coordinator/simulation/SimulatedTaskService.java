package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.scan.RowRange;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.protocol.task.AbandonProducer;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.FindEndedStatements;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.protocol.task.ReleaseSplits;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.RunTaskGroup;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.worker.TaskRelay;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Stands for {@link io.wharf.worker.TaskService} on one core, around the production {@link
 * TaskRelay}. Attempts take turns on the core, one segment at a time.
 */
final class SimulatedTaskService {
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);
  private static final double MEDIAN_STORE_READ_NANOS = 150e6;

  private static final int RESULT_WINDOW_ROW_COUNT = 2;

  private record Segment(long fileId, int index) {}

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SimulatedProcess process;
  private final SimulatedTransport transport;
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  private final Set<AttemptId> releasedIds = new HashSet<>();
  private final Set<Long> cachedFileIds = new HashSet<>();
  private long cpuEndNanos;

  /** Multiplies the CPU time of all work. */
  double slowdown = 1;

  boolean refusesAttempts;
  int taskCount;

  SimulatedTaskService(SimulatedCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.loop = cluster.loop;
    this.process = process;
    this.transport = process.getTransport();
    TaskRelay relay = new TaskRelay(transport, process, this::tryMergeOutputs);
    transport.registerAsync(
        RunTaskGroup.class, group -> relay.runGroup(group).thenApply(this::plantUnmarkedMerge));
    transport.registerAsync(RunTaskGroup.AwaitTask.class, relay::awaitTask);
    transport.registerAsync(RunTask.class, this::runTask);
    transport.registerNonBlocking(
        ReleaseSplits.class,
        request -> getAttempt(request.attempt()).releaseSplits(request.helperCount()));
    transport.registerNonBlocking(
        FetchPages.class,
        request ->
            getAttempt(request.attempt())
                .pages
                .get(request.exchangeId())
                .subList(request.firstPage(), request.endPage()));
    transport.registerAsync(
        FetchResults.class,
        request ->
            CompletableFuture.completedFuture(request.attempt())
                .thenCompose(id -> getAttempt(id).fetchResults(request.firstPage())));
    transport.registerNonBlocking(
        AbandonProducer.class,
        request -> {
          getAttempt(request.reader()).abandonProducer(request.producer());
          return Acknowledgement.INSTANCE;
        });
    transport.registerNonBlocking(
        ReleaseAttempts.class,
        request -> {
          request.attempts().forEach(this::releaseAttempt);
          return Acknowledgement.INSTANCE;
        });
    process.repeat(
        EXPIRY_INTERVAL,
        () -> {
          List.copyOf(attempts.values()).forEach(Attempt::expireIfEnded);
          return true;
        });
  }

  int getAttemptCount() {
    return attempts.size();
  }

  void cacheFile(long fileId) {
    cachedFileIds.add(fileId);
  }

  CompletableFuture<TaskReply> runTask(RunTask task) {
    if (refusesAttempts || releasedIds.contains(task.getAttemptId())) {
      return CompletableFuture.failedFuture(
          new WharfException(
              refusesAttempts ? SqlState.CANNOT_CONNECT_NOW : SqlState.QUERY_CANCELED,
              "the attempt was refused"));
    }
    if (task.files().isEmpty() && !task.pushTargets().nodes().isEmpty()) {
      loop.countEvent("IntermediateTask");
    }
    if (!task.files().isEmpty()) {
      loop.countEvent("ScanTask");
    }
    taskCount++;
    Attempt attempt = new Attempt(task);
    loop.checkInvariant(
        attempts.put(task.getAttemptId(), attempt) == null,
        "attempt %s started twice",
        task.getAttemptId());
    attempt.fetchInputs();
    return attempt.reply;
  }

  private RunTaskGroup.Reply plantUnmarkedMerge(RunTaskGroup.Reply reply) {
    return cluster.bug == SchedulerBug.UNMARKED_MERGE
        ? new RunTaskGroup.Reply(reply.replies(), List.of())
        : reply;
  }

  private CompletableFuture<TaskOutput> tryMergeOutputs(
      RunTask template, List<TaskOutput.Exchanged> outputs) {
    if (outputs.getFirst().exchanges().size() != 1) {
      return null;
    }
    loop.countEvent("RelayMerge");
    List<Row> rows = new ArrayList<>();
    if (!loop.drawBoolean(10 * cluster.taskFaultProbability)) {
      outputs.forEach(
          output ->
              output
                  .exchanges()
                  .values()
                  .forEach(exchange -> rows.addAll(Row.decodePages(exchange.inlinePages()))));
    } else if (cluster.bug != SchedulerBug.LOST_SUBTREE) {
      return CompletableFuture.failedFuture(
          new WharfException(SqlState.OUT_OF_MEMORY, "injected merge failure"));
    }
    CompletableFuture<TaskOutput> merged = new CompletableFuture<>();
    Attempt merge = new Attempt(template.withInlineOutput());
    useCpu(merge.query.nanosPerRow() * rows.size(), () -> merged.complete(merge.writeOutput(rows)));
    return merged;
  }

  private Attempt getAttempt(AttemptId id) {
    if (!attempts.containsKey(id)) {
      throw WharfException.format(
          SqlState.IO_ERROR, "node %s no longer holds attempt %s", process.getAddress(), id);
    }
    return attempts.get(id);
  }

  private void releaseAttempt(AttemptId id) {
    releasedIds.add(id);
    if (attempts.containsKey(id)) {
      attempts.get(id).fail(SqlState.QUERY_CANCELED);
    }
  }

  /** The 99th percentile of the time taken is 1.8 times {@code medianNanos}. */
  private void useCpu(long medianNanos, Runnable continuation) {
    cpuEndNanos =
        Math.max(cpuEndNanos, loop.getNanos()) + drawLogNormal(slowdown * medianNanos, 0.25);
    process.schedule(cpuEndNanos - loop.getNanos(), continuation);
  }

  private long drawLogNormal(double median, double sigma) {
    return (long) (median * StrictMath.exp(sigma * loop.getRandom().nextGaussian()));
  }

  private final class Attempt {
    final RunTask task;
    final SimulatedQuery query;
    final CompletableFuture<TaskReply> reply = new CompletableFuture<>();
    final Map<Integer, List<byte[]>> pages = new HashMap<>();
    private final List<byte[]> resultPages = new ArrayList<>();
    private final List<byte[]> inputPages = new ArrayList<>();
    private final List<NodeAddress> pendingProducers = new ArrayList<>();
    private final Deque<Segment> unreadSegments = new ArrayDeque<>();
    private final List<Long> readSegmentIds = new ArrayList<>();
    private final Map<Long, Integer> releasedPositions = new HashMap<>();

    Attempt(RunTask task) {
      this.task = task;
      this.query = cluster.getQuery(task.statement().statementId());
      for (FileList list : task.files().values()) {
        for (long fileId : list.fileIds()) {
          RowRange range = task.rowRanges().getOrDefault(fileId, RowRange.ALL);
          for (int index = 0; index < query.countSegments(fileId); index++) {
            int position = index * SimulatedQuery.SEGMENT_ROWS;
            if (position >= range.start() && position < range.end()) {
              unreadSegments.add(new Segment(fileId, index));
            }
          }
        }
      }
    }

    void fetchInputs() {
      task.inputs()
          .forEach(
              (exchangeId, input) -> {
                inputPages.addAll(input.inlinePages());
                for (int index = 0; index < input.nodes().size(); index++) {
                  AttemptId producerId =
                      new AttemptId(task.statement().statementId(), input.attemptNumbers()[index]);
                  fetchPages(
                      input.nodes().get(index),
                      new FetchPages(
                          producerId,
                          exchangeId,
                          input.firstPages()[index],
                          input.endPages()[index],
                          false));
                }
              });
      if (pendingProducers.isEmpty()) {
        processInput();
      }
    }

    /** A task that streams its rows is still reading its input, which may be lost. */
    CompletableFuture<FetchResults.Reply> fetchResults(long firstPage) {
      loop.countEvent("ResultFetch");
      FetchResults.Reply fetched =
          task.inputs().values().stream()
              .flatMap(input -> input.nodes().stream())
              .filter(node -> cluster.workers.containsKey(node))
              .filter(node -> !cluster.workers.get(node).process.isAlive())
              .findFirst()
              .<FetchResults.Reply>map(FetchResults.InputLost::new)
              .orElseGet(() -> new FetchResults.Pages(selectResults((int) firstPage)));
      if (fetched instanceof FetchResults.InputLost) {
        loop.countEvent("StreamInputLost");
      }
      CompletableFuture<FetchResults.Reply> sent = new CompletableFuture<>();
      process.schedule(
          loop.drawNanos(1000, MILLISECONDS.toNanos(200)), () -> sent.complete(fetched));
      return sent;
    }

    private TaskOutput.Results selectResults(int firstPage) {
      int endPage = Math.min(resultPages.size(), firstPage + RESULT_WINDOW_ROW_COUNT);
      return new TaskOutput.Results(
          List.copyOf(resultPages.subList(firstPage, endPage)),
          endPage == resultPages.size(),
          endPage - firstPage);
    }

    void abandonProducer(NodeAddress producer) {
      if (pendingProducers.contains(producer) && !reply.isDone()) {
        loop.countEvent("InputLost");
        attempts.remove(task.getAttemptId());
        reply.complete(new TaskReply.InputLost(producer));
      }
    }

    Map<Long, Integer> releaseSplits(int helperCount) {
      int keptCount = unreadSegments.size() / (helperCount + 1);
      while (!readSegmentIds.isEmpty() && unreadSegments.size() > keptCount) {
        loop.countEvent("SplitReleased");
        Segment segment = unreadSegments.removeLast();
        releasedPositions.put(segment.fileId(), segment.index() * SimulatedQuery.SEGMENT_ROWS);
        if (cluster.bug == SchedulerBug.SPLIT_ACCEPTED_TWICE) {
          readSegmentIds.add(Row.toSegmentId(segment.fileId(), segment.index()));
        }
      }
      return Map.copyOf(releasedPositions);
    }

    void expireIfEnded() {
      var _ =
          transport
              .callNonBlocking(
                  task.statement().coordinator(),
                  new FindEndedStatements(List.of(task.statement().statementId())))
              .thenAccept(
                  endedIds -> {
                    if (!endedIds.isEmpty() && attempts.containsKey(task.getAttemptId())) {
                      cluster.checkReleaseSent(process.getAddress(), task.getAttemptId());
                      releaseAttempt(task.getAttemptId());
                    }
                  });
    }

    void fail(SqlState state) {
      attempts.remove(task.getAttemptId());
      if (!reply.isDone()) {
        reply.completeExceptionally(new WharfException(state, "the attempt failed with " + state));
      }
    }

    private void fetchPages(NodeAddress producer, FetchPages request) {
      pendingProducers.add(producer);
      var _ =
          transport
              .callNonBlocking(producer, request)
              .whenComplete(
                  (fetchedPages, failure) -> {
                    if (failure != null) {
                      abandonProducer(producer);
                      return;
                    }
                    inputPages.addAll(fetchedPages);
                    pendingProducers.remove(producer);
                    if (pendingProducers.isEmpty()) {
                      processInput();
                    }
                  });
    }

    private void processInput() {
      List<Row> inputRows = Row.decodePages(inputPages);
      boolean isOnWorker = !process.getAddress().equals(task.statement().coordinator());
      if (isOnWorker && loop.drawBoolean(cluster.taskFaultProbability)) {
        process.schedule(loop.drawNanos(1000, SECONDS.toNanos(3)), this::failIfRunning);
      }
      long stallNanos =
          loop.drawBoolean(cluster.taskFaultProbability)
              ? loop.drawNanos(MILLISECONDS.toNanos(5), SECONDS.toNanos(10))
              : 0;
      process.schedule(stallNanos, () -> scanNextSegment(inputRows));
    }

    private void failIfRunning() {
      if (!reply.isDone()) {
        loop.countEvent("TaskFailure");
        fail(SqlState.IO_ERROR);
      }
    }

    private void scanNextSegment(List<Row> inputRows) {
      if (reply.isDone()) {
        return;
      }
      Segment segment = unreadSegments.poll();
      if (segment == null && task.fragment().destination().equals(Fragment.ToExchanges.ROW_COUNT)) {
        // A writer uploads files, and so may end after the rows for the client are spooled.
        process.schedule(drawLogNormal(20 * MEDIAN_STORE_READ_NANOS, 0.5), () -> finish(inputRows));
      } else if (segment == null && inputRows.isEmpty()) {
        finish(inputRows);
      } else if (segment == null) {
        useCpu(query.nanosPerRow() * inputRows.size(), () -> finish(inputRows));
      } else {
        cluster.scannedSegmentCount++;
        readSegmentIds.add(Row.toSegmentId(segment.fileId(), segment.index()));
        Runnable scan = () -> useCpu(query.nanosPerSegment(), () -> scanNextSegment(inputRows));
        if (cachedFileIds.add(segment.fileId())) {
          loop.countEvent("StoreRead");
          process.schedule(drawLogNormal(MEDIAN_STORE_READ_NANOS, 0.5), scan);
        } else {
          scan.run();
        }
      }
    }

    private void finish(List<Row> inputRows) {
      if (reply.isDone()) {
        return;
      }
      boolean isVolatile =
          cluster.bug == SchedulerBug.UNDECLARED_VOLATILITY
              || task.fragment().root() instanceof PlanNode.Limit;
      TaskOutput output =
          writeOutput(query.computeRows(loop, task, isVolatile, readSegmentIds, inputRows));
      if (output.isRetained()) {
        loop.countEvent("RetainedOutput");
      } else {
        attempts.remove(task.getAttemptId());
      }
      reply.complete(
          new TaskReply.Succeeded(
              output, ScanStatistics.ZERO, List.of(), List.of(), Map.copyOf(releasedPositions), 0));
    }

    TaskOutput writeOutput(List<Row> rows) {
      if (!(task.fragment().destination() instanceof Fragment.ToExchanges destination)) {
        if (cluster.spoolOptions == null) {
          return new TaskOutput.Results(List.of(Row.encodePage(rows)), true, rows.size());
        }
        // Each attempt has its own order, so a rerun cannot be resumed by position.
        rows.forEach(row -> resultPages.add(Row.encodePage(List.of(row))));
        Collections.shuffle(resultPages, loop.getRandom());
        return selectResults(0);
      }
      if (destination.equals(Fragment.ToExchanges.ROW_COUNT)) {
        return new TaskOutput.Exchanged(Map.of(), Map.of(), Row.sumScanVersions(rows));
      }
      Map<Integer, ExchangeOutput> outputs = new HashMap<>();
      for (Exchange exchange : destination.exchanges()) {
        pages.put(exchange.id(), new ArrayList<>());
        outputs.put(
            exchange.id(), query.writeExchange(task, exchange, rows, pages.get(exchange.id())));
      }
      return new TaskOutput.Exchanged(outputs, Map.of(), rows.size());
    }
  }
}
