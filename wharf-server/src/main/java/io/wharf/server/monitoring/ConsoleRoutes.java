package io.wharf.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.Coordinator;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.http.HttpCall;
import io.wharf.server.http.HttpReply;
import io.wharf.server.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Serves the web console: the static files of this package, and its {@link ConsoleState}. */
final class ConsoleRoutes {
  private static final List<String> SCRIPT_NAMES =
      List.of("console.js", "chart.js", "elements.js", "format.js", "panels.js");

  /** The page loads nothing from another host, and runs no inline script. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(
              new SimpleModule().addSerializer(NodeAddress.class, ToStringSerializer.instance))
          .build();

  private ConsoleRoutes() {}

  static List<Route> listRoutes(Coordinator coordinator) {
    List<Route> routes = new ArrayList<>();
    routes.add(createFileRoute("/", "index.html", "text/html"));
    routes.add(createFileRoute("/console/console.css", "console.css", "text/css"));
    SCRIPT_NAMES.forEach(
        name -> routes.add(createFileRoute("/console/" + name, name, "text/javascript")));
    routes.add(
        Route.ofAuthenticated("GET", "/console/state", call -> sendState(coordinator, call)));
    return routes;
  }

  private static HttpReply sendState(Coordinator coordinator, HttpCall call) {
    String after = Objects.requireNonNullElse(call.findQueryParameter("after"), "0");
    if (!after.matches("\\d{1,18}")) {
      return HttpReply.ofText(
          400, "parameter \"after\" must be milliseconds since 1970, not \"" + after + "\"");
    }
    return HttpReply.of(
        200,
        "application/json",
        MAPPER.writeValueAsString(ConsoleState.collect(coordinator, call, Long.parseLong(after))));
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
