package io.wharf.server.cli;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.monitoring.QueryRegistry;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.iceberg.RestCatalog;
import io.wharf.server.http.HttpCall;
import io.wharf.server.http.HttpReply;
import io.wharf.server.http.HttpServer;
import io.wharf.server.http.Route;
import io.wharf.server.ldap.LdapDirectory;
import io.wharf.server.monitoring.MonitoringRoutes;
import io.wharf.server.protocol.PostgresServer;
import io.wharf.server.protocol.ServerOptions;
import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStores;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.TaskActivity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf coordinator}. */
@Command(name = "coordinator", description = "Runs one coordinator.")
final class CoordinatorCommand extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorCommand.class);
  private static final int DEFAULT_CACHE_PERCENT = 20;

  /** A coordinator's code is compiled by many statements, not by many rows. */
  private static final int WARM_UP_ROW_COUNT = 12_000;

  /** Clients that have waited for a restart send statements within this time. */
  private static final Duration WARM_UP_DELAY = Duration.ofSeconds(1);

  /** The default distance from the SQL port to the HTTP port. */
  static final int HTTP_PORT_OFFSET = 50;

  @Option(
      names = "--port",
      converter = IntegerConverters.Port.class,
      description = "Accepts clients on this port. Default: ${DEFAULT-VALUE}.")
  int port = 5433;

  @Option(
      names = "--http-port",
      converter = IntegerConverters.Port.class,
      paramLabel = "PORT",
      description = "Serves HTTP on this port. Default: --port plus " + HTTP_PORT_OFFSET + ".")
  Optional<Integer> httpPort = Optional.empty();

  @Option(
      names = "--previous-coordinators-stopped",
      description =
          "Declares that no previous coordinator runs, if none of them answers. Give it for one start only.")
  boolean arePreviousStopped;

  @Option(
      names = "--probe-only",
      description =
          "Makes every read ask the store, so that lost coordinators can be replaced without proof of their exit. Reads then fail while the store is down.")
  boolean isProbeOnly;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!coordinators.contains(address)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--coordinators %s does not include --address %s",
          coordinators,
          address);
    }
    ServerOptions serverOptions = clientOptions.toServerOptions(port);
    LdapDirectory directory = clientOptions.openDirectory();
    AdmissionLimits admissionLimits = clientOptions.toAdmissionLimits();
    NodeConfiguration configuration = createConfiguration(DEFAULT_CACHE_PERCENT);
    if (onlyChecks) {
      return 0;
    }
    prepareHeap();
    Node node = Node.open(configuration);
    StartupGuard guard = new StartupGuard();
    Coordinator coordinator =
        guard.startCoordinator(
            () ->
                Coordinator.start(
                    configuration,
                    node,
                    new JoinOptions(arePreviousStopped, isProbeOnly),
                    new IcebergImporter(),
                    admissionLimits));
    // /ready must not answer before the SQL port does.
    PostgresServer server = new PostgresServer(serverOptions, coordinator, directory);
    HttpServer httpServer =
        new HttpServer(
            clientOptions.toServerOptions(httpPort.orElse(port + HTTP_PORT_OFFSET)),
            coordinator,
            directory,
            listRoutes(coordinator, node.externalFiles()));
    coordinator.getHistoryMaintenance().start();
    LOG.info("coordinator {} accepts clients on {}:{}", address, clientOptions.host, port);
    new CompilerWarmUp(configuration, getWarmUpPeriod(), WARM_UP_ROW_COUNT)
        .runWhileIdle(() -> getActivity(coordinator), WARM_UP_DELAY);
    NodeLifecycle lifecycle = new NodeLifecycle();
    lifecycle.registerHandler(node.rpc());
    guard.release();
    return lifecycle.run(
        localDirectory,
        () -> {
          coordinator.startDraining();
          return server.drain(
              Duration.ofSeconds(clientOptions.drainGraceSeconds), getDrainTimeout());
        },
        () -> {
          server.close();
          httpServer.close();
          coordinator.getHistoryMaintenance().close();
          coordinator.getCommits().logStop();
          coordinator.close();
        });
  }

  private List<Route> listRoutes(Coordinator coordinator, ExternalFiles externalFiles) {
    List<Route> routes = new ArrayList<>(MonitoringRoutes.listRoutes(coordinator));
    RestCatalog catalog =
        new RestCatalog(
            coordinator.getCommits(),
            new AdoptingObjectStore(coordinator.getStore(), externalFiles),
            ObjectStores.getLocation(storeUri));
    routes.add(
        Route.ofAuthenticated(
            "*",
            "/iceberg/**",
            call -> {
              RestCatalog.Reply reply =
                  catalog.handleRequest(
                      call.method(),
                      call.pathSegments().subList(1, call.pathSegments().size()),
                      call.findQueryParameter("parent"),
                      call.user(),
                      new RestCatalog.Client(
                          call.userAgent(), call.nullCollections().equals("empty")));
              return HttpReply.of(reply.statusCode(), "application/json", reply.body());
            }));
    return routes.stream()
        .map(
            route ->
                route.requireConnectPrivilege(user -> coordinator.getAuthorizer(user).canConnect()))
        .map(route -> route.withDenialListener(call -> recordDenial(coordinator, route, call)))
        .toList();
  }

  /** The record has the route's pattern, because a request's own path may hold any text. */
  private static void recordDenial(Coordinator coordinator, Route route, HttpCall call) {
    coordinator
        .getHistory()
        .recordEvent(
            AuditEvent.ofClient(
                Actor.ofClient(coordinator.getAuthorizer(call.user()).role(), call.clientAddress()),
                AuditEvent.Category.DENIAL,
                "HTTP " + route.pathPattern(),
                SqlState.INSUFFICIENT_PRIVILEGE));
  }

  /** A long change on another coordinator counts, because its workers may share these cores. */
  private static TaskActivity getActivity(Coordinator coordinator) {
    QueryRegistry statements = coordinator.getMonitoring().registry();
    int changeCount = coordinator.getCommits().getLastKnownSnapshot().getReservations().size();
    return new TaskActivity(
        statements.getStartedCount(), statements.listRunning().size() + changeCount);
  }
}
