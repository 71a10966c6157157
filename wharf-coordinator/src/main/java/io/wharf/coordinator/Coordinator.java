package io.wharf.coordinator;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.access.LocationGuard;
import io.wharf.coordinator.adopt.AdoptionService;
import io.wharf.coordinator.adopt.LedgerUpgrade;
import io.wharf.coordinator.adopt.TableImporter;
import io.wharf.coordinator.catalog.CatalogSources;
import io.wharf.coordinator.catalog.TemporarySchemas;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.SessionService;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.erasure.Purger;
import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.history.HistoryMaintenance;
import io.wharf.coordinator.history.HistoryWriter;
import io.wharf.coordinator.maintenance.AdoptedFileVerifier;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.maintenance.Indexer;
import io.wharf.coordinator.maintenance.MaintenanceLoop;
import io.wharf.coordinator.maintenance.Reclusterer;
import io.wharf.coordinator.maintenance.RemovedFileEvictor;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.scheduler.FileFinder;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.session.DirectoryRoles;
import io.wharf.coordinator.session.SessionFactory;
import io.wharf.coordinator.statement.DeclaredViewPlanner;
import io.wharf.coordinator.statement.DefinitionRunner;
import io.wharf.coordinator.statement.EraseRunner;
import io.wharf.coordinator.statement.KeyConstraints;
import io.wharf.coordinator.statement.MaintenanceRunner;
import io.wharf.coordinator.statement.ModificationRunner;
import io.wharf.coordinator.statement.QueryRunner;
import io.wharf.coordinator.statement.StatementExecutor;
import io.wharf.coordinator.statement.StatementRunner;
import io.wharf.coordinator.system.SystemTables;
import io.wharf.coordinator.validation.ReadPredicates;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.coordinator.view.SegmentStore;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.coordinator.workload.AdmissionQueue;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.SessionMessages;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.Membership;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.SystemClock;
import io.wharf.storage.ExportFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.log.LogPositionFile;
import io.wharf.table.model.Role;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and connects the services of a coordinator process. */
public final class Coordinator implements SessionService, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration WORKER_DISCOVERY_INTERVAL = Duration.ofSeconds(5);
  private static final long LOGIN_FRESHNESS_TIMEOUT_MILLIS = 1000;

  private final Node node;
  private final Membership membership;
  private final Scheduler scheduler;
  private final CommitService commits;
  private final List<PeriodicTask> maintenance;
  private final PeriodicTask temporaryTableSweep;
  private final Monitoring monitoring;
  private final MaterializedViews views;
  private final Compactor compactor;
  private final Purger purger;
  private final HistoryWriter history;
  private final HistoryMaintenance historyMaintenance;
  private final SessionDirectory sessions;
  private final SessionFactory sessionFactory;

  private Coordinator(
      NodeConfiguration configuration,
      Node node,
      JoinOptions joinOptions,
      TableImporter importer,
      AdmissionLimits admissionLimits) {
    this.node = node;
    this.membership =
        new Membership(node.rpc(), SystemClock.INSTANCE, node.storeCheck()::checkPeer);
    this.scheduler =
        new Scheduler(
            node.rpc(),
            SystemClock.INSTANCE,
            Thread::startVirtualThread,
            membership,
            node.store(),
            node.tasks()::runTask);
    ReadPredicates readPredicates = new ReadPredicates(node.store(), scheduler);
    // Before this node listens, so that its wrong store does not stop the running coordinators.
    node.storeCheck().requireNoOtherStore(configuration.coordinators());
    node.rpc().listen(configuration.bindAddress());
    this.commits =
        CommitService.start(
            node.store(),
            node.rpc(),
            configuration.localDirectory(),
            configuration.coordinators(),
            joinOptions,
            readPredicates,
            node.storeCheck()::requireNoOtherStore,
            SegmentStore::listLastSequences);
    node.setCoordinatorSource(commits::listCoordinators);
    scheduler.setLogPositionSource(commits::getLogPosition);
    recordLogPositions(commits, new LogPositionFile(configuration.localDirectory()));
    this.compactor = new Compactor(commits, scheduler);
    this.monitoring = Monitoring.create(node, membership, commits);
    this.history =
        new HistoryWriter(commits, node, membership, monitoring, configuration.localDirectory());
    this.historyMaintenance = new HistoryMaintenance(commits, compactor, history);
    this.views =
        new MaterializedViews(
            commits,
            scheduler,
            node.rpc(),
            node.store(),
            monitoring.metrics(),
            node.tasks().getMemoryPool());
    FileFinder fileFinder = new FileFinder(node.storeReader());
    Reclusterer reclusterer = new Reclusterer(commits, scheduler, compactor);
    Indexer indexer = new Indexer(commits, scheduler, compactor, node.store(), fileFinder);
    this.purger = new Purger(commits, compactor, indexer, node, membership, monitoring);
    node.caches().registerCache(commits.getHistory());
    node.caches().registerCache(monitoring.registry());
    node.caches().registerCache(views);
    node.caches().serveRequests(node.rpc());
    LedgerUpgrade ledgerUpgrade = new LedgerUpgrade(commits, node.externalFiles());
    this.maintenance =
        Stream.of(
                MaintenanceLoop.start(
                    commits,
                    compactor,
                    reclusterer,
                    indexer,
                    new AdoptedFileVerifier(commits, scheduler, compactor)),
                purger.startTasks(),
                List.of(
                    ledgerUpgrade.startTask(),
                    RemovedFileEvictor.start(commits, node.rpc(), membership),
                    PeriodicTask.start(
                        "worker discovery", WORKER_DISCOVERY_INTERVAL, this::discoverWorkers)))
            .flatMap(List::stream)
            .toList();
    this.sessions = new SessionDirectory(node.rpc(), commits::listCoordinators);
    SystemTables systemTables = new SystemTables(commits, monitoring, sessions, views);
    CatalogSources catalogSources =
        new CatalogSources(
            commits,
            systemTables,
            scheduler,
            new LocationGuard(
                node.externalFiles(), ObjectStores.getLocation(configuration.storeUri())));
    views.start(new DeclaredViewPlanner(catalogSources));
    TemporarySchemas temporarySchemas = new TemporarySchemas(commits, node.rpc().getAddress());
    this.temporaryTableSweep = temporarySchemas.startSweeping();
    StatementExecutor executor =
        new StatementExecutor(
            scheduler, fileFinder, readPredicates, systemTables, node.tasks()::createSpoolFile);
    KeyConstraints keyConstraints = new KeyConstraints(executor);
    ModificationRunner modifications =
        new ModificationRunner(executor, keyConstraints, scheduler, views);
    AdoptionService adoptions =
        new AdoptionService(
            scheduler,
            node.externalFiles(),
            node.store(),
            ObjectStores.getLocation(configuration.storeUri()),
            importer);
    StatementRunner runner =
        new StatementRunner(
            new QueryRunner(
                executor,
                views,
                new ExportFiles(node.externalFiles(), configuration.storeUri()),
                node.tasks().getMemoryPool()),
            modifications,
            new EraseRunner(executor, modifications),
            new DefinitionRunner(adoptions, ledgerUpgrade, keyConstraints, executor),
            new MaintenanceRunner(commits, compactor, reclusterer, purger),
            sessions);
    this.sessionFactory =
        new SessionFactory(
            commits,
            catalogSources,
            temporarySchemas,
            runner,
            new AdmissionQueue(admissionLimits, commits::countRunnableCommits, System::nanoTime),
            sessions,
            monitoring,
            history);
  }

  /** Returns once the coordinator has read the log to its tail and can serve sessions. */
  public static Coordinator start(
      NodeConfiguration configuration,
      Node node,
      JoinOptions joinOptions,
      TableImporter importer,
      AdmissionLimits admissionLimits) {
    return new Coordinator(configuration, node, joinOptions, importer, admissionLimits);
  }

  /** A reachable worker may be new, and so hold no roster of those with another list. */
  private void discoverWorkers() {
    try {
      membership.discoverWorkers(
          LocalDirectoryId.listRegistered(node.store()).stream()
              .map(LocalDirectoryId::address)
              .distinct()
              .toList());
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private static void recordLogPositions(CommitService commits, LogPositionFile file) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    Runnable writer =
        () -> {
          try {
            file.writePosition(commits.getLogPosition());
          } catch (IOException e) {
            if (!hasFailed.getAndSet(true)) {
              LOGGER.warn("cannot record the log position: {}", e.toString());
            }
          }
        };
    writer.run();
    commits.addListener(_ -> writer.run());
  }

  public CommitService getCommits() {
    return commits;
  }

  public ObjectStore getStore() {
    return node.store();
  }

  /**
   * A coordinator that is cut off uses the roles that it knows, to serve reads of past versions.
   */
  @Override
  public @Nullable Role findRole(String name) {
    return CompletableFuture.supplyAsync(commits::getFreshSnapshot, Thread::startVirtualThread)
        .orTimeout(LOGIN_FRESHNESS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              LOGGER.warn("checking a login against the last known roles: {}", failure.toString());
              return commits.getLastKnownSnapshot();
            })
        .join()
        .getAccess()
        .findRole(name);
  }

  @Override
  public void synchronizeRole(String name, Map<String, Boolean> memberships, String clientAddress) {
    new DirectoryRoles(commits, history).synchronizeRole(name, memberships, clientAddress);
  }

  @Override
  public void recordLogin(Login login) {
    AuditEvent event =
        AuditEvent.ofClient(
            Actor.ofClient(login.role(), login.clientAddress()),
            AuditEvent.Category.LOGIN,
            (login.isHttp() ? "HTTP " : "SQL ") + login.method().name().replace('_', ' '),
            login.failure());
    if (login.isHttp()) {
      history.recordHttpLogin(event);
    } else {
      history.recordEvent(event);
    }
  }

  @Override
  public void cancelStatement(int processId, int cancelSecret) {
    sessions.cancel(new SessionMessages.Key(processId, cancelSecret));
  }

  @Override
  public ClientSession openSession(
      String user, Map<String, String> startupParameters, ClientChannel channel) {
    return sessionFactory.openSession(user, startupParameters, channel);
  }

  /** Returns the privileges of a user who has just logged in over HTTP. */
  public Authorizer getAuthorizer(String user) {
    return Authorizer.of(user, commits.getLastKnownSnapshot());
  }

  public SessionDirectory getSessions() {
    return sessions;
  }

  public Monitoring getMonitoring() {
    return monitoring;
  }

  /** Stops reporting readiness, and hands over the committer role. Sessions are still served. */
  public void startDraining() {
    node.reporter().markDraining();
    views.flushViews();
    commits.startDraining();
  }

  public Compactor getCompactor() {
    return compactor;
  }

  public MaterializedViews getViews() {
    return views;
  }

  public HistoryWriter getHistory() {
    return history;
  }

  /**
   * Returns the background work of the history, which the owner of a serving coordinator starts.
   */
  public HistoryMaintenance getHistoryMaintenance() {
    return historyMaintenance;
  }

  public Purger getPurger() {
    return purger;
  }

  @Override
  public void close() {
    temporaryTableSweep.close();
    maintenance.forEach(PeriodicTask::close);
    views.close();
    commits.close();
    scheduler.close();
    membership.close();
    node.close();
  }
}
