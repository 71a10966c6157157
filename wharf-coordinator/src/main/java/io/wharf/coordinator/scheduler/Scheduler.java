package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.task.FindEndedStatements;
import io.wharf.protocol.task.FindIdleStatements;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.StatementContext;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.Transport;
import io.wharf.schema.Bucketing;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.distribution.SkippableInput;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.commit.FileMetadataLimit;
import io.wharf.table.log.LogPosition;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs plans and maintenance requests on the workers. It reaches the outside only through its
 * constructor's arguments, so that it runs under deterministic simulation. Thread-safe.
 */
public final class Scheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);

  /**
   * Running scans may list one file for each this many bytes of heap. A listed file takes about
   * 100.
   */
  private static final int HEAP_BYTES_PER_SCANNED_FILE = 2048;

  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_CHECK_INTERVAL = Duration.ofMillis(50);

  private volatile Supplier<@Nullable LogPosition> logPositionSource = () -> null;
  private final Transport transport;
  private final Clock clock;
  private final Executor executor;
  private final Membership membership;
  private final ObjectStore store;
  private final BiFunction<RunTask, LocalInputs, TaskReply> localRunner;
  private final NodeSelector nodes;
  private final HedgingPolicy hedging;
  private final FileListEncoder fileLists;
  private final CacheWarmer warmer;
  private final BucketSlices slices;
  private final Set<UUID> liveStatementIds = ConcurrentHashMap.newKeySet();

  /** By statement id, the answer to {@link FindIdleStatements}. */
  private final Map<UUID, BooleanSupplier> idleChecks = new ConcurrentHashMap<>();

  private final ScanAdmission admission =
      new ScanAdmission(HeapShare.HEAP_BYTES / HEAP_BYTES_PER_SCANNED_FILE, ADMISSION_TIMEOUT);

  /**
   * Creates a scheduler.
   *
   * @param executor runs work that blocks or takes long
   * @param localRunner runs a task on the coordinator
   */
  public Scheduler(
      Transport transport,
      Clock clock,
      Executor executor,
      Membership membership,
      ObjectStore store,
      BiFunction<RunTask, LocalInputs, TaskReply> localRunner) {
    this.transport = transport;
    this.clock = clock;
    this.executor = executor;
    this.membership = membership;
    this.store = store;
    this.localRunner = localRunner;
    this.nodes =
        new NodeSelector(
            transport.getAddress(), membership, new Router(membership, clock, executor));
    this.hedging = new HedgingPolicy(nodes);
    this.fileLists = new FileListEncoder(transport);
    this.warmer = new CacheWarmer(transport, nodes, clock, store.isRemote());
    this.slices = new BucketSlices(this);
    transport.register(
        FindEndedStatements.class,
        request ->
            request.statementIds().stream().filter(id -> !liveStatementIds.contains(id)).toList());
    transport.register(
        FindIdleStatements.class,
        request ->
            request.statementIds().stream()
                .filter(id -> idleChecks.getOrDefault(id, () -> false).getAsBoolean())
                .toList());
  }

  /** The log is opened after this scheduler, which evaluates the predicates of its commits. */
  public void setLogPositionSource(Supplier<@Nullable LogPosition> source) {
    logPositionSource = source;
  }

  public int getWorkerCount() {
    return nodes.listReachableWorkers().size();
  }

  /** Returns the smallest cache limit of the workers, or 0 if there is none. */
  public long getMinWorkerCacheBytes() {
    return nodes.listReachableWorkers().stream()
        .mapToLong(Membership.Member::cacheBytes)
        .min()
        .orElse(0);
  }

  public StatementContext createContext(
      EvaluationContext evaluation, long startSequence, Priority priority, boolean useResultCache) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new StatementContext(
        new UUID(random.nextLong(), random.nextLong()),
        transport.getAddress(),
        evaluation,
        System.currentTimeMillis(),
        startSequence,
        priority,
        useResultCache,
        false,
        false,
        CpuAccount.SYSTEM_USER,
        null,
        Long.MAX_VALUE,
        FileMetadataLimit.STATEMENT_LIMIT_BYTES,
        0,
        logPositionSource.get());
  }

  /**
   * Runs {@code fragments} until every final one has finished or has rows for the client. The
   * caller closes the result. Each call needs its own {@code context}. A scan of many files may
   * first wait for admission.
   */
  public Execution execute(
      List<Fragment> fragments,
      PlanInputs inputs,
      StatementContext context,
      Cancellation cancellation) {
    return execute(
        fragments, inputs, context, admission.createTicket(context.userName(), true), cancellation);
  }

  /**
   * Like {@link #execute}, but starts again without a slow input of a join whose other input turns
   * out to be empty. That changes the read set: see {@link Execution#skipsScan} and {@link
   * Execution#dependsOnEmptyScan}.
   *
   * @param plan all fragments of the statement, of which {@code fragments} may be a part
   * @param contexts creates a new context at each call
   */
  public Execution executeSkippingJoins(
      List<Fragment> plan,
      List<Fragment> fragments,
      PlanInputs inputs,
      Supplier<StatementContext> contexts,
      Cancellation cancellation) {
    List<SkippableInput> skippedInputs = new ArrayList<>();
    List<Fragment> remainingPlan = plan;
    List<Fragment> remaining = fragments;
    while (true) {
      StatementContext context = contexts.get();
      ScanAdmission.Ticket ticket = admission.createTicket(context.userName(), true);
      Execution execution = createExecution(remaining, inputs, context, ticket, cancellation);
      skippedInputs.forEach(input -> execution.recordSkippedInput(input, plan));
      SkippableInput skipped = null;
      try (ticket;
          ScanAdmission.Ticket probeTicket = admission.createTicket(context.userName(), false);
          EmptyInputMonitor monitor =
              new EmptyInputMonitor(
                  remainingPlan,
                  probe ->
                      createExecution(probe, inputs, contexts.get(), probeTicket, cancellation),
                  cancellation)) {
        while (skipped == null) {
          if (execution.advance(/* mayWait= */ true)) {
            return execution;
          }
          skipped = monitor.findSkippableInput(execution);
        }
      } catch (RuntimeException | Error e) {
        execution.close();
        throw e;
      }
      execution.abandon();
      skippedInputs.add(skipped);
      remainingPlan = skipped.pruneFragments(remainingPlan);
      remaining = skipped.pruneFragments(remaining);
    }
  }

  /** Runs a plan that commits wait for, and that therefore never waits for admission. */
  public Execution executeImmediately(
      List<Fragment> fragments,
      PlanInputs inputs,
      StatementContext context,
      Cancellation cancellation) {
    return execute(
        fragments,
        inputs,
        context,
        admission.createTicket(context.userName(), false),
        cancellation);
  }

  /** Runs a load of {@code files}, and returns the statistics of each bucket's task. */
  List<ScanStatistics> loadSlices(
      Fragment fragment, SlicedFiles files, StatementContext context, Cancellation cancellation) {
    PlanInputs inputs = PlanInputs.ofFiles((_, _) -> List.of(), LocalInputs.NONE, null);
    try (ScanAdmission.Ticket ticket = admission.createTicket(context.userName(), false);
        Execution execution =
            createExecution(List.of(fragment), inputs, context, ticket, cancellation)) {
      return execution.runSliceLoad(files);
    }
  }

  public BucketSlices getSlices() {
    return slices;
  }

  private Execution execute(
      List<Fragment> fragments,
      PlanInputs inputs,
      StatementContext context,
      ScanAdmission.Ticket ticket,
      Cancellation cancellation) {
    Execution execution = createExecution(fragments, inputs, context, ticket, cancellation);
    try (ticket) {
      execution.run();
      return execution;
    } catch (RuntimeException | Error e) {
      execution.close();
      throw e;
    }
  }

  private Execution createExecution(
      List<Fragment> fragments,
      PlanInputs inputs,
      StatementContext context,
      ScanAdmission.Ticket ticket,
      Cancellation cancellation) {
    Execution execution = new Execution(this, fragments, inputs, context, ticket, cancellation);
    liveStatementIds.add(context.statementId());
    return execution;
  }

  /**
   * Sends a maintenance request to the node that caches {@code fileId}, and waits for the reply. If
   * that node fails or stops answering probes, another one gets the request.
   */
  public <R> R callOwner(
      long fileId, StatementContext context, Request<R> request, Cancellation cancellation) {
    liveStatementIds.add(context.statementId());
    try {
      return callWithRetries(fileId, request, cancellation);
    } finally {
      liveStatementIds.remove(context.statementId());
    }
  }

  /**
   * Asks all holders of {@code files} to load them, and waits until they have, or fail, or reach a
   * timeout that grows with the change. A change of few rows is cheaper to load on first use, and
   * is skipped. A bulk change does not wait for the second replicas.
   */
  public void warmFiles(
      long tableId,
      long changedRowCount,
      Supplier<List<FileVersion>> files,
      Cancellation cancellation) {
    warmer.warmFiles(tableId, changedRowCount, files, cancellation);
  }

  /** Returns null unless the buckets of {@code table} decide the shards of its new files. */
  public @Nullable Bucketing findPlacement(TableDefinition table) {
    return Bucketing.tryCreate(table, getWorkerCount());
  }

  /**
   * Starts to load from a remote store the new files of a change that is too small for {@link
   * #warmFiles}. They arrive while its commit is written.
   */
  public void prefetchFiles(long tableId, long changedRowCount, List<DataFile> files) {
    warmer.prefetchFiles(tableId, changedRowCount, files);
  }

  /**
   * Like {@link #warmFiles}, for the outputs of maintenance. No client waits for those, so in a
   * remote store it also loads small ones.
   */
  public void warmReplacements(
      long tableId, long rowCount, List<FileVersion> files, Cancellation cancellation) {
    warmer.warmReplacements(tableId, rowCount, files, cancellation);
  }

  /**
   * Divides {@code files} among the nodes that cache them: this coordinator, if it reaches no
   * worker.
   */
  public Map<NodeAddress, List<FileVersion>> groupByOwner(List<FileVersion> files) {
    Map<NodeAddress, List<FileVersion>> assignments = nodes.getRouter().groupByOwner(files);
    return assignments.isEmpty() && !files.isEmpty()
        ? Map.of(transport.getAddress(), files)
        : assignments;
  }

  @Override
  public void close() {
    nodes.getRouter().close();
    slices.close();
  }

  <R> R callWithRetries(long fileId, Request<R> request, Cancellation cancellation) {
    Set<NodeAddress> failedNodes = new HashSet<>();
    RetryPolicy retries = new RetryPolicy(nodes, clock);
    while (true) {
      NodeAddress target = nodes.chooseNode(fileId, failedNodes);
      if (!retries.maySendRequest(target)) {
        cancellation.throwIfRequested();
        clock.sleep(RETRY_CHECK_INTERVAL.toNanos());
        continue;
      }
      try {
        return cancellation.await(
            transport.call(target, request),
            () -> {
              if (retries.isLost(target)) {
                throw new NodeUnreachableException(target, "it does not answer probes", false);
              }
            });
      } catch (WharfException e) {
        cancellation.throwIfRequested();
        retries.recordRequestFailure(target, e);
        LOGGER.info("retrying a request that failed on {}: {}", target, e.getMessage());
        failedNodes.add(target);
      }
    }
  }

  TaskCommands createDispatcher(LocalInputs localInputs, Consumer<TaskEvent> events) {
    return new TaskDispatcher(
        transport,
        membership,
        fileLists,
        clock,
        task -> CompletableFuture.supplyAsync(() -> localRunner.apply(task, localInputs), executor),
        events);
  }

  Executor getExecutor() {
    return executor;
  }

  Clock getClock() {
    return clock;
  }

  Transport getTransport() {
    return transport;
  }

  ObjectStore getStore() {
    return store;
  }

  NodeSelector getNodes() {
    return nodes;
  }

  HedgingPolicy getHedging() {
    return hedging;
  }

  FileListEncoder getFileLists() {
    return fileLists;
  }

  /** {@code check} must be thread-safe. It is used until {@link #endStatement}. */
  void setIdleCheck(UUID statementId, BooleanSupplier check) {
    idleChecks.put(statementId, check);
  }

  void endStatement(UUID statementId) {
    idleChecks.remove(statementId);
    liveStatementIds.remove(statementId);
  }
}
