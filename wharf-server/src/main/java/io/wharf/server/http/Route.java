package io.wharf.server.http;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Maps requests to a handler, which may block.
 *
 * @param method an HTTP method, or {@code *} for all
 * @param pathPattern a path in which {@code *} matches one segment, and a final {@code **} the rest
 */
public record Route(String method, String pathPattern, Function<HttpCall, HttpReply> handler) {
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
