package io.wharf.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.monitoring.QueryListing;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.http.HttpCall;
import io.wharf.server.http.HttpReply;
import io.wharf.server.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Serves the web console: the static files of this package, and its {@link ConsoleState}. */
final class ConsoleRoutes {
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "console.js",
          "chart.js",
          "elements.js",
          "format.js",
          "history.js",
          "panels.js",
          "requests.js",
          "statement.js");

  /** The page loads nothing from another host, and runs no inline script. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(
              new SimpleModule().addSerializer(NodeAddress.class, ToStringSerializer.instance))
          .build();

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,15}");

  private ConsoleRoutes() {}

  static List<Route> listRoutes(Coordinator coordinator) {
    List<Route> routes = new ArrayList<>();
    routes.add(createFileRoute("/", "index.html", "text/html"));
    routes.add(createFileRoute("/console/console.css", "console.css", "text/css"));
    SCRIPT_NAMES.forEach(
        name -> routes.add(createFileRoute("/console/" + name, name, "text/javascript")));
    routes.add(
        Route.ofAuthenticated("GET", "/console/state", call -> sendState(coordinator, call)));
    routes.add(createSearchRoute("history", coordinator, (search, _) -> search.searchStatements()));
    routes.add(createSearchRoute("audit", coordinator, (search, _) -> search.searchAuditLog()));
    routes.add(
        createSearchRoute(
            "history/*", coordinator, (search, call) -> search.findStatement(parseId(call))));
    routes.add(createStatementRoute("GET", "", coordinator, (_, query) -> encodeReply(query)));
    routes.add(
        createStatementRoute(
            "GET",
            "/running",
            coordinator,
            (call, query) ->
                encodeReply(listRunningInSession(coordinator, call, query.processId()))));
    routes.add(
        createStatementRoute(
            "POST",
            "/cancel",
            coordinator,
            (call, query) ->
                signalSession(
                    coordinator,
                    call,
                    "CANCEL STATEMENT",
                    query,
                    user ->
                        query.phase() != QueryStatus.Phase.ENDED
                            && coordinator
                                .getSessions()
                                .cancelStatement(query.processId(), query.id(), user),
                    HttpReply.ofText(409, "statement " + query.id() + " has already ended"))));
    routes.add(
        createStatementRoute(
            "POST",
            "/terminate",
            coordinator,
            (call, query) ->
                signalSession(
                    coordinator,
                    call,
                    "END SESSION",
                    query,
                    user -> coordinator.getSessions().signal(query.processId(), true, user),
                    HttpReply.ofText(
                        404,
                        "no reachable coordinator has a session with PID " + query.processId()))));
    return routes;
  }

  private static HttpReply sendState(Coordinator coordinator, HttpCall call) {
    Map<String, Long> parameters = new HashMap<>();
    for (String name : call.queryParameters().keySet()) {
      String value = requireNonNull(call.findQueryParameter(name));
      if (!NUMBER.matcher(value).matches()) {
        return HttpReply.ofText(
            400,
            "parameter \"%s\" must be a number of up to 15 digits, not \"%s\""
                .formatted(name, value));
      }
      parameters.put(name, Long.valueOf(value));
    }
    return encodeReply(
        ConsoleState.collect(
            coordinator,
            call,
            parameters.getOrDefault("after", 0L),
            name -> parameters.getOrDefault(name, 0L)));
  }

  /**
   * Creates a route whose {@code handler} gets the statement that the path names, as the user may
   * see it.
   */
  private static Route createStatementRoute(
      String method,
      String pathSuffix,
      Coordinator coordinator,
      BiFunction<HttpCall, ConsoleState.QueryRow, HttpReply> handler) {
    return Route.ofAuthenticated(
        method,
        "/console/statements/*" + pathSuffix,
        call -> {
          String id = call.pathSegments().get(2);
          if (!NUMBER.matcher(id).matches()) {
            return HttpReply.ofText(400, "a statement's id must be a number, not \"" + id + "\"");
          }
          Authorizer user = coordinator.getAuthorizer(call.user());
          QueryListing listing =
              coordinator
                  .getMonitoring()
                  .queries()
                  .findQuery(Long.parseLong(id))
                  .restrictTo(user.role().id(), user.canMonitor());
          return listing.queries().isEmpty()
              ? HttpReply.ofText(404, "no reachable coordinator has a record of statement " + id)
              : handler.apply(
                  call,
                  ConsoleState.QueryRow.of(listing.queries().getFirst(), listing, user.role()));
        });
  }

  private static List<ConsoleState.Write> listRunningInSession(
      Coordinator coordinator, HttpCall call, int processId) {
    Authorizer user = coordinator.getAuthorizer(call.user());
    return coordinator
        .getMonitoring()
        .queries()
        .listQueries(0)
        .restrictTo(user.role().id(), user.canMonitor())
        .queries()
        .stream()
        .filter(query -> query.processId() == processId)
        .map(ConsoleState.Write::of)
        .toList();
  }

  private static Route createSearchRoute(
      String path, Coordinator coordinator, BiFunction<HistorySearch, HttpCall, Object> handler) {
    return Route.ofAuthenticated(
        "GET",
        "/console/" + path,
        call -> {
          try {
            return encodeReply(handler.apply(new HistorySearch(coordinator, call), call));
          } catch (WharfException e) {
            if (e.getSqlState() == SqlState.INTERNAL_ERROR) {
              throw e;
            }
            return HttpReply.ofText(
                e.getSqlState().isDataException() ? 400 : 503, String.valueOf(e.getMessage()));
          }
        });
  }

  private static long parseId(HttpCall call) {
    String id = call.pathSegments().getLast();
    if (!NUMBER.matcher(id).matches()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "a statement's id must be a number, not \"%s\"", id);
    }
    return Long.parseLong(id);
  }

  /** {@code signal} returns false if it has found no target. */
  private static HttpReply signalSession(
      Coordinator coordinator,
      HttpCall call,
      String action,
      ConsoleState.QueryRow query,
      Predicate<Authorizer> signal,
      HttpReply notFound) {
    Authorizer user = coordinator.getAuthorizer(call.user());
    Consumer<@Nullable SqlState> recorder =
        failure ->
            coordinator
                .getHistory()
                .recordEvent(
                    AuditEvent.ofClient(
                        Actor.ofClient(user.role(), call.clientAddress()),
                        failure == null ? AuditEvent.Category.OVERRIDE : AuditEvent.Category.DENIAL,
                        action + " OF PID " + query.processId(),
                        failure));
    try {
      if (!signal.test(user)) {
        return notFound;
      }
      recorder.accept(null);
      return encodeReply(true);
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      recorder.accept(e.getSqlState());
      return HttpReply.ofText(403, String.valueOf(e.getMessage()));
    }
  }

  private static HttpReply encodeReply(Object value) {
    return HttpReply.of(200, "application/json", MAPPER.writeValueAsString(value));
  }

  private static Route createFileRoute(String path, String fileName, String mediaType) {
    try (InputStream input = requireNonNull(ConsoleRoutes.class.getResourceAsStream(fileName))) {
      HttpReply reply =
          new HttpReply(
              200,
              Map.of(
                  "content-type",
                  mediaType + "; charset=utf-8",
                  "content-security-policy",
                  CONTENT_SECURITY_POLICY),
              input.readAllBytes());
      return Route.ofAuthenticated("GET", path, _ -> reply);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
