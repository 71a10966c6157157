package io.wharf.server.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated request.
 *
 * @param user the name in the Basic credentials, or {@code wharf} without those
 * @param pathSegments the percent-decoded segments of the path
 * @param userAgent the header of that name, or ""
 * @param nullCollections the header {@code Wharf-Null-Collections}, or ""
 */
public record HttpCall(
    String method,
    String user,
    String clientAddress,
    List<String> pathSegments,
    Map<String, List<String>> queryParameters,
    String userAgent,
    String nullCollections) {
  /** Returns the first value of a query parameter, or null if it is absent. */
  public @Nullable String findQueryParameter(String name) {
    List<String> values = queryParameters.get(name);
    return values == null ? null : values.getFirst();
  }
}
