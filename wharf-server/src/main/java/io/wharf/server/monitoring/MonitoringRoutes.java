package io.wharf.server.monitoring;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.monitoring.Readiness;
import io.wharf.server.http.HttpReply;
import io.wharf.server.http.Route;
import java.util.ArrayList;
import java.util.List;

/** The routes that docs/monitoring.md describes. */
public final class MonitoringRoutes {
  private static final String PROMETHEUS_TEXT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private MonitoringRoutes() {}

  public static List<Route> listRoutes(Coordinator coordinator) {
    Monitoring monitoring = coordinator.getMonitoring();
    List<Route> routes = new ArrayList<>(ConsoleRoutes.listRoutes(coordinator));
    routes.add(Route.withoutLogin("/ready", () -> checkReadiness(monitoring.readiness())));
    routes.add(
        Route.ofAuthenticated(
            "GET",
            "/metrics",
            call ->
                coordinator.getAuthorizer(call.user()).canMonitor()
                    ? HttpReply.of(200, PROMETHEUS_TEXT_TYPE, monitoring.metrics().scrape())
                    : HttpReply.ofText(
                        403, "/metrics needs a superuser or a member of pg_monitor\n")));
    return routes;
  }

  private static HttpReply checkReadiness(Readiness readiness) {
    return readiness
        .findProblem()
        .map(problem -> HttpReply.ofText(503, problem + "\n"))
        .orElse(HttpReply.ofText(200, "ready\n"));
  }
}
