package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import io.wharf.error.Completions;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.FileAdopter;
import io.wharf.exec.adopt.StatisticsVerifier;
import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.compiler.PlanExecutor;
import io.wharf.exec.copy.CopyOptions;
import io.wharf.exec.copy.CopyReaders;
import io.wharf.exec.copy.PositionedSource;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.BucketFilter;
import io.wharf.exec.scan.KeySet;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.scan.TableScan;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.write.FileReclusterer;
import io.wharf.exec.write.FileRewriter;
import io.wharf.exec.write.RewriteResult;
import io.wharf.exec.write.SpanningIndexBuilder;
import io.wharf.exec.write.WriteContext;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.admin.NodeReport;
import io.wharf.protocol.cache.WarmFiles;
import io.wharf.protocol.maintenance.AdoptFiles;
import io.wharf.protocol.maintenance.CompactDeletionVectors;
import io.wharf.protocol.maintenance.IdentifyFiles;
import io.wharf.protocol.maintenance.IndexFiles;
import io.wharf.protocol.maintenance.MergeIndexes;
import io.wharf.protocol.maintenance.MergeKeyRuns;
import io.wharf.protocol.maintenance.RewriteFiles;
import io.wharf.protocol.maintenance.VerifyFile;
import io.wharf.protocol.task.AbandonProducer;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchDeletedPositions;
import io.wharf.protocol.task.FetchFiles;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.protocol.task.FetchSlices;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.FileImport;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.protocol.task.ReleaseSplits;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.RunTaskGroup;
import io.wharf.protocol.task.StatementContext;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.rpc.SystemClock;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ParquetIdentity;
import io.wharf.table.format.FileCodec;
import io.wharf.vector.BatchSource;
import java.io.Reader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the requests of {@code io.wharf.protocol} on one node. Thread-safe. */
public final class TaskService implements AutoCloseable {

  /** Enough to keep a core busy between the store's replies. More only queue at the store. */
  private static final int WARMING_JOBS_PER_SLOT = 6;

  private static final long MAX_SHORT_TASK_NANOS = 30_000_000;

  private final RpcNode rpc;
  private final ObjectStore store;
  private final ExternalFiles externalFiles;
  private final Path spillDirectory;
  private final MorselScheduler scheduler;
  private final PlanExecutor executor;
  private final ScanService scanService;
  private final MemoryPool operatorMemory;
  private final TaskMemory taskMemory;
  private final FetchBudget fetchBudget;
  private final PageServer pageServer;
  private final ExchangeClient exchangeClient;
  private final MemoryPool exchangeMemory;
  private final CacheRegistry caches;
  private final FileDirectory fileDirectory;
  private final StoredKeySets storedKeySets;
  private final AttemptRegistry attempts;
  private final ReclaimableMemory reclaimableMemory;
  private final SpillQuotas spillQuotas;
  private final CacheReplicator replicator;
  private final CpuAccounts cpuAccounts;
  private final SliceClient sliceClient;
  private final AtomicInteger sliceJobCount = new AtomicInteger();

  /** Registers the runtime's handlers with {@code rpc}. */
  TaskService(
      NodeConfiguration configuration,
      RpcNode rpc,
      ObjectStore store,
      StoreReader storeReader,
      CacheRegistry caches,
      ExternalFiles externalFiles,
      Path spillDirectory) {
    this.rpc = rpc;
    this.store = store;
    this.externalFiles = externalFiles;
    this.spillDirectory = spillDirectory;
    this.scheduler =
        new MorselScheduler(configuration.threadCount(), configuration.contendedThreadCount());
    this.executor = new PlanExecutor(scheduler);
    this.scanService = new ScanService(storeReader, configuration.cacheBytes());
    // Exchange output has its own pool: it can always spill, and so must not starve operators.
    this.exchangeMemory = new MemoryPool("exchange output", configuration.queryMemoryBytes() / 4);
    this.operatorMemory =
        new MemoryPool("node", configuration.queryMemoryBytes() - exchangeMemory.getLimitBytes());
    this.fetchBudget = new FetchBudget(configuration.queryMemoryBytes() / 8);
    this.exchangeClient =
        new ExchangeClient(rpc, SystemClock.INSTANCE, configuration.queryMemoryBytes() / 32);
    this.taskMemory = new TaskMemory(operatorMemory, rpc.getAddress());
    this.fileDirectory = new FileDirectory(HeapShare.FILE_DIRECTORY.getBytes());
    this.storedKeySets = new StoredKeySets(store);
    this.caches = caches;
    // Memory is filled from the disk cache, so that one is purged first.
    caches.registerTaskCache(storeReader);
    caches.registerTaskCache(scanService.getCache());
    caches.registerTaskCache(fileDirectory);
    caches.registerTaskCache(storedKeySets);
    this.attempts = new AttemptRegistry(rpc);
    this.cpuAccounts = new CpuAccounts(new CpuTimeReports(rpc)::createRecorder, System::nanoTime);
    this.pageServer = new PageServer(rpc, attempts, scheduler.getStoreThrottle());
    this.spillQuotas = new SpillQuotas(spillDirectory);
    this.reclaimableMemory = new ReclaimableMemory(caches, attempts);
    HeapGuard.addNode(reclaimableMemory);
    this.replicator =
        new CacheReplicator(
            rpc, caches, scanService, fileDirectory, scheduler, configuration.cacheBytes());
    this.sliceClient = new SliceClient(rpc, scanService, caches);
    SliceServer sliceServer =
        new SliceServer(rpc, SystemClock.INSTANCE, scanService, fileDirectory, this::runSliceJob);
    caches.registerTaskCache(sliceServer);
    HeapGuard.addCache(sliceServer, SliceServer::removeDividedFiles);
    rpc.register(
        FetchSlices.class, request -> caches.callTask(() -> sliceServer.readSlices(request)));
    TaskRelay relay = new TaskRelay(rpc, SystemClock.INSTANCE, this::tryMergeOutputs);
    caches.registerCache(relay);
    rpc.register(RunTaskGroup.class, group -> relay.runGroup(group).join());
    rpc.register(RunTaskGroup.AwaitTask.class, request -> relay.awaitTask(request).join());
    rpc.register(
        ReleaseSplits.class,
        request -> attempts.get(request.attempt()).releaseSplits(request.helperCount()));
    rpc.register(FetchScanProgress.class, attempts::listProgress);
    TaskAdmission admission =
        new TaskAdmission(attempts, scheduler, operatorMemory.getLimitBytes());
    rpc.register(
        RunTask.class,
        task -> {
          CpuAccount account = getCpuAccount(task.statement());
          AttemptTrace trace = new AttemptTrace(task, account);
          return admission.runTask(
              task, account, mayContinue -> runTask(task, LocalInputs.NONE, trace, mayContinue));
        });
    rpc.register(
        AbandonProducer.class,
        request -> {
          attempts.get(request.reader()).getProducerLosses().markLost(request.producer());
          return Acknowledgement.INSTANCE;
        });
    rpc.registerNonBlocking(
        ReleaseAttempts.class,
        request -> {
          request.attempts().forEach(attempts::cancel);
          return Acknowledgement.INSTANCE;
        });
    rpc.register(
        RewriteFiles.class,
        request ->
            runMaintenance(
                request.statement(),
                request.attemptNumber(),
                context -> rewriteFiles(request, context)));
    rpc.register(
        CompactDeletionVectors.class,
        request ->
            runMaintenance(
                request.statement(),
                request.attemptNumber(),
                context ->
                    new FileRewriter(scanService, request.table(), null, context)
                        .compactDeletionVectors(request.files())));
    rpc.register(
        MergeKeyRuns.class,
        request ->
            CompletableFuture.supplyAsync(
                    () -> storedKeySets.mergeRuns(request),
                    scheduler.createExecutor(getCpuAccount(request.statement())))
                .join());
    rpc.register(
        IndexFiles.class,
        request ->
            runMaintenance(
                request.statement(),
                0,
                context ->
                    new SpanningIndexBuilder(request.table(), request.index(), context)
                        .indexFiles(
                            scanService,
                            request.files().stream().map(FileDescriptor::toVersion).toList())
                        .join()));
    rpc.register(
        MergeIndexes.class,
        request ->
            runMaintenance(
                request.statement(),
                0,
                context ->
                    new SpanningIndexBuilder(request.table(), request.index(), context)
                        .mergePart(request.inputs(), request.partIndex())
                        .join()));
    rpc.register(
        VerifyFile.class,
        request ->
            runMaintenance(
                request.statement(),
                0,
                context ->
                    FileCodec.encodeFile(
                            StatisticsVerifier.verifyFile(
                                request.table(), request.file().toVersion().file(), context))
                        .toByteArray()));
    rpc.register(
        IdentifyFiles.class,
        request ->
            runMaintenance(
                request.statement(),
                0,
                _ ->
                    new IdentifyFiles.Result(
                        ParquetIdentity.readAll(externalFiles, request.files()))));
    rpc.register(
        AdoptFiles.class,
        request ->
            runMaintenance(
                request.statement(),
                request.attemptNumber(),
                context ->
                    new FileAdopter(
                            request.table(), externalFiles, context.executor(), context.task())
                        .adoptFiles(
                            request.listSources(), store, request.statement().startSequence())));
    rpc.register(WarmFiles.class, request -> caches.callTask(() -> warmFiles(request)));
  }

  private Acknowledgement warmFiles(WarmFiles request) {
    long startNanos = System.nanoTime();
    scanService
        .warm(
            request.files().stream().map(FileDescriptor::toVersion).toList(),
            scanService.getHotFields(request.tableId()),
            scheduler.createExecutor(Priority.BACKGROUND),
            () ->
                System.nanoTime() - startNanos < request.timeoutNanos()
                    ? WARMING_JOBS_PER_SLOT * scheduler.getSlotCount()
                    : 0)
        .join();
    return Acknowledgement.INSTANCE;
  }

  /**
   * Runs an attempt on the calling thread and the node's pool.
   *
   * @param localInputs opens an ExternalInput that is not distributed
   */
  public TaskReply runTask(RunTask task, LocalInputs localInputs) {
    return runTask(
        task, localInputs, new AttemptTrace(task, getCpuAccount(task.statement())), () -> true);
  }

  private TaskReply runTask(
      RunTask task, LocalInputs localInputs, AttemptTrace trace, BooleanSupplier mayContinue) {
    return caches.callTask(() -> runAttempt(task, localInputs, trace, mayContinue));
  }

  private TaskReply runAttempt(
      RunTask task, LocalInputs localInputs, AttemptTrace trace, BooleanSupplier mayContinue) {
    long startNanos = System.nanoTime();
    trace.recordAdmission();
    caches.getHistory().recordPosition(task.statement().logPosition());
    Map<Integer, List<FileVersion>> files = new HashMap<>();
    Map<Integer, FileList> lists = new HashMap<>(task.files());
    PlanNodes.collect(task.fragment().root(), PlanNode.Scan.class).stream()
        .filter(PlanNode.Scan::readsSlices)
        .forEach(scan -> lists.put(scan.getFileListId(), FileList.EMPTY));
    lists.forEach((scanId, list) -> files.put(scanId, resolveFiles(task, scanId, list)));
    List<RejectedRow> rejectedRows = new ArrayList<>();
    Map<Integer, KeySet> keySets = new HashMap<>();
    task.keySets()
        .forEach((filterId, serialized) -> keySets.put(filterId, KeySet.deserialize(serialized)));
    task.keySetObjectNames()
        .forEach((filterId, name) -> keySets.put(filterId, storedKeySets.getKeySet(name)));
    Attempt attempt =
        startAttempt(
            task.statement(),
            task.attemptNumber(),
            task.taskIndex(),
            task.taskCount(),
            (leaf, context) ->
                switch (leaf) {
                  case PlanNode.Scan scan ->
                      openScan(
                          task,
                          scan,
                          requireNonNull(files.get(scan.getFileListId())),
                          keySets,
                          context);
                  case PlanNode.ExchangeInput input ->
                      new ExchangeSource(
                          task,
                          input.exchangeId(),
                          exchangeClient,
                          context.getProducerLosses(),
                          fetchBudget,
                          trace.inputTimer);
                  case PlanNode.ExternalInput input ->
                      openExternalInput(task, input, localInputs, rejectedRows, context);
                  default ->
                      throw new IllegalArgumentException(
                          leaf.getClass().getSimpleName() + " is not a leaf");
                });
    attempt.allowPreemption(mayContinue);
    trace.recordPreparation();
    boolean retainsOutput = false;
    try {
      TaskOutput output =
          new FragmentRunner(
                  task,
                  attempt,
                  sinks ->
                      trace.callerTimer.measure(
                          () ->
                              executor.execute(
                                  task.fragment().root(), attempt, sinks, trace.getAccount())))
              .run(createWriteContext(attempt), externalFiles);
      trace.recordOutput(output);
      if (!attempt.tryForbidPreemption()) {
        throw new TaskPreemptedException();
      }
      if (output instanceof TaskOutput.Exchanged exchanged) {
        pageServer.pushOutput(task, attempt, exchanged);
      }
      retainsOutput = output.isRetained();
      return new TaskReply.Succeeded(
          output,
          attempt.getScanStatistics(),
          attempt.getOperatorStatistics(),
          rejectedRows,
          attempt.sealSplits(),
          attempt.getRoundTrips().getRoundTripCount());
    } catch (RuntimeException e) {
      attempt.throwIfPreempted();
      attempt.throwIfRestartable(WharfException.from(e));
      if (WharfException.from(e) instanceof ExchangeSource.InputLostException lost) {
        return new TaskReply.InputLost(lost.getNode());
      }
      throw e;
    } finally {
      trace.logEnd(attempt);
      attempt.closeInputs();
      if (!retainsOutput) {
        attempts.release(task.getAttemptId());
      }
      if (task.statement().priority() == Priority.INTERACTIVE
          && System.nanoTime() - startNanos < MAX_SHORT_TASK_NANOS) {
        scheduler.recordShortTask(task.statement().statementId());
      }
    }
  }

  public TaskActivity getActivity() {
    return attempts.getActivity();
  }

  NodeReport.Usage getUsage() {
    return new NodeReport.Usage(
        scanService.getCachedBytes(),
        operatorMemory.getReservedBytes() + exchangeMemory.getReservedBytes(),
        attempts.getAttemptCount(),
        attempts.countAttempts(CpuAccount.SYSTEM_USER));
  }

  /** See {@link AttemptRegistry#drain}. */
  int drain(Duration timeout) throws InterruptedException {
    return attempts.drain(timeout);
  }

  CacheReplicator getReplicator() {
    return replicator;
  }

  /** Returns a file for rows that wait for a client. */
  public SpillFile createSpoolFile() {
    return new SpillFile(() -> spillDirectory, spillQuotas::getSpoolQuota);
  }

  public MemoryPool getMemoryPool() {
    return operatorMemory;
  }

  @Override
  public void close() {
    HeapGuard.removeNode(reclaimableMemory);
    attempts.close();
    exchangeClient.close();
    scheduler.close();
  }

  private BatchSource openScan(
      RunTask task,
      PlanNode.Scan scan,
      List<FileVersion> files,
      Map<Integer, KeySet> keySets,
      Attempt attempt) {
    if (scan.readsSlices()) {
      return sliceClient.openScan(task, scan, attempt);
    }
    if (scan.replicated()) {
      TableScan rows = scanService.openScan(scan, files, Map.of(), keySets, attempt);
      return scan.isReplicatedResidual() && !task.tableBuckets().isEmpty()
          ? new BucketFilter(scan, rows, task.tableBuckets())
          : rows;
    }
    if (!task.statement().coordinator().equals(rpc.getAddress())) {
      replicator.recordScan(scan.tableId(), files);
    }
    return scanService.openScan(scan, files, task.rowRanges(), keySets, attempt);
  }

  /** Its attempt has a number that no task and no relay's merge has. */
  private <T> T runSliceJob(StatementContext statement, Function<TaskContext, T> job) {
    caches.getHistory().recordPosition(statement.logPosition());
    return runMaintenance(
        statement,
        Integer.MIN_VALUE + (sliceJobCount.incrementAndGet() & (Integer.MAX_VALUE >> 1)),
        context ->
            Completions.join(
                CompletableFuture.supplyAsync(
                    () -> job.apply(context.task()), context.executor())));
  }

  /** See {@link TaskRelay.Merger}. */
  private @Nullable CompletableFuture<TaskOutput> tryMergeOutputs(
      RunTask template, List<TaskOutput.Exchanged> outputs) {
    StateMerge merge = StateMerge.tryCreate(template.fragment(), outputs);
    if (merge == null || template.statement().profilesOperators()) {
      return null;
    }
    Function<WriteContext, TaskOutput> action =
        context -> {
          Attempt attempt = (Attempt) context.task();
          return new FragmentRunner(
                  template.withInlineOutput(),
                  attempt,
                  sinks ->
                      executor.mergeStates(
                          merge.node(), merge, attempt, sinks, getCpuAccount(template.statement())))
              .run(context, externalFiles);
        };
    return CompletableFuture.supplyAsync(
        () -> runMaintenance(template.statement(), template.attemptNumber(), action),
        Thread::startVirtualThread);
  }

  private List<FileVersion> resolveFiles(RunTask task, int scanId, FileList list) {
    NodeAddress coordinator = task.statement().coordinator();
    return fileDirectory.resolve(
        list,
        coordinator,
        indexes ->
            rpc.call(coordinator, new FetchFiles(task.getAttemptId(), scanId, indexes)).join(),
        indexes ->
            rpc.call(coordinator, new FetchDeletedPositions(task.getAttemptId(), scanId, indexes))
                .join());
  }

  private Attempt startAttempt(
      StatementContext statement,
      int attemptNumber,
      int taskIndex,
      int taskCount,
      BiFunction<PlanNode, Attempt, BatchSource> sourceFactory) {
    MemoryPool memory = taskMemory.createTaskPool(statement.quota());
    Attempt attempt =
        new Attempt(
            statement,
            taskIndex,
            taskCount,
            memory,
            spillDirectory,
            spillQuotas,
            new PageSpiller(
                exchangeMemory,
                new SpillFile(() -> spillDirectory, () -> spillQuotas.getQuota(statement))),
            sourceFactory);
    attempts.add(new AttemptId(statement.statementId(), attemptNumber), attempt);
    return attempt;
  }

  private RewriteResult rewriteFiles(RewriteFiles request, WriteContext context) {
    FileRewriter rewriter =
        new FileRewriter(scanService, request.table(), request.placement(), context);
    if (request.target() == null) {
      return rewriter.rewrite(request.inputs(), request.sorting()).join();
    }
    CpuAccount account = getCpuAccount(request.statement());
    return new FileReclusterer(rewriter, request.target())
        .recluster(
            request.inputs(),
            (compiler, sink) ->
                executor.runPipeline(compiler, context.task(), () -> sink, account).join());
  }

  private <T> T runMaintenance(
      StatementContext statement, int attemptNumber, Function<WriteContext, T> action) {
    Attempt attempt =
        startAttempt(
            statement,
            attemptNumber,
            0,
            1,
            (leaf, _) -> {
              throw new IllegalArgumentException("maintenance has no plan leaf " + leaf);
            });
    try {
      return caches.callTask(() -> action.apply(createWriteContext(attempt)));
    } finally {
      attempts.release(new AttemptId(statement.statementId(), attemptNumber));
    }
  }

  private CpuAccount getCpuAccount(StatementContext statement) {
    return cpuAccounts.getAccount(statement);
  }

  private WriteContext createWriteContext(Attempt attempt) {
    StatementContext statement = attempt.getStatement();
    return new WriteContext(
        store,
        statement.startSequence(),
        scheduler.createExecutor(getCpuAccount(statement)),
        attempt);
  }

  /** Only Parquet can skip the fields that {@code columnIndexes} omit. */
  private BatchSource openExternalInput(
      RunTask task,
      PlanNode.ExternalInput input,
      LocalInputs localInputs,
      List<RejectedRow> rejectedRows,
      TaskContext context) {
    List<Integer> columnIndexes = new ArrayList<>(input.columnIndexes());
    boolean keepsOrder = columnIndexes.removeAll(PlanNode.ExternalInput.POSITION_INDEXES);
    FileImport files = input.distributed() ? requireNonNull(task.fileImport()) : null;
    BatchSource source =
        files == null
            ? selectColumns(localInputs.open(input.sourceName(), context), columnIndexes)
            : openImport(files, columnIndexes, keepsOrder, rejectedRows, context);
    return keepsOrder
        ? new PositionedSource(source, files == null ? 0 : files.firstFileIndex())
        : source;
  }

  private BatchSource openImport(
      FileImport fileImport,
      List<Integer> columnIndexes,
      boolean keepsOrder,
      List<RejectedRow> rejectedRows,
      TaskContext context) {
    CopyOptions options = CopyOptions.parse(fileImport.options());
    boolean skipsFields = options.format() == CopyOptions.Format.PARQUET;
    BatchSource source =
        CopyReaders.openFiles(
            fileImport.pattern(),
            fileImport.files().stream()
                .map(
                    file ->
                        fileImport.requiresListedVersions()
                            ? externalFiles.openListedVersion(file, fileImport.root())
                            : externalFiles.open(file, fileImport.root()))
                .toList(),
            skipsFields
                ? columnIndexes.stream().map(fileImport.fields()::get).toList()
                : fileImport.fields(),
            fileImport.isInferred(),
            keepsOrder,
            options,
            rejectedRows,
            context);
    return skipsFields ? source : selectColumns(source, columnIndexes);
  }

  private static BatchSource selectColumns(BatchSource source, List<Integer> columnIndexes) {
    int[] indexes = columnIndexes.stream().mapToInt(Integer::intValue).toArray();
    return new BatchSource() {
      @Override
      public int getMorselCount() {
        return source.getMorselCount();
      }

      @Override
      public Reader openReader() {
        Reader reader = source.openReader();
        return (morselIndex, sink) ->
            reader.read(morselIndex, batch -> sink.accept(batch.selectColumns(indexes)));
      }
    };
  }
}
