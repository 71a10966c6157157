package io.wharf.server.http;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Maps requests to a handler, which may block.
 *
 * @param method an HTTP method, or {@code *} for all
 * @param pathPattern a path in which {@code *} matches one segment, and a final {@code **} the rest
 * @param requiresLogin false only for a reply that anyone may read
 */
public record Route(
    String method,
    String pathPattern,
    boolean requiresLogin,
    Function<HttpCall, HttpReply> handler) {
  public static Route ofAuthenticated(
      String method, String pathPattern, Function<HttpCall, HttpReply> handler) {
    return new Route(method, pathPattern, true, handler);
  }

  /** Creates a route for any method and any client, whose handler sees nothing of the request. */
  public static Route withoutLogin(String path, Supplier<HttpReply> handler) {
    return new Route("*", path, false, _ -> handler.get());
  }

  /** Returns this route, which answers 403 to a user who fails {@code canConnect}. */
  public Route requireConnectPrivilege(Predicate<String> canConnect) {
    return new Route(
        method,
        pathPattern,
        requiresLogin,
        call ->
            !requiresLogin || canConnect.test(call.user())
                ? handler.apply(call)
                : HttpReply.ofText(
                    403, "role \"%s\" lacks CONNECT on database wharf".formatted(call.user())));
  }

  /** Returns this route, which passes each call that it answers with 403 to {@code listener}. */
  public Route withDenialListener(Consumer<HttpCall> listener) {
    return new Route(
        method,
        pathPattern,
        requiresLogin,
        call -> {
          HttpReply reply = handler.apply(call);
          if (reply.statusCode() == 403) {
            listener.accept(call);
          }
          return reply;
        });
  }

  boolean matches(HttpCall call) {
    if (!method.equals("*") && !method.equals(call.method())) {
      return false;
    }
    List<String> patterns = splitPath(pathPattern);
    List<String> segments = call.pathSegments();
    for (int i = 0; i < patterns.size(); i++) {
      String pattern = patterns.get(i);
      if (pattern.equals("**")) {
        return true;
      }
      if (i == segments.size() || !(pattern.equals("*") || pattern.equals(segments.get(i)))) {
        return false;
      }
    }
    return patterns.size() == segments.size();
  }

  static List<String> splitPath(String path) {
    return Arrays.stream(path.split("/", -1)).filter(segment -> !segment.isEmpty()).toList();
  }
}
