package io.wharf.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.wharf.error.WharfException;
import io.wharf.server.protocol.Authenticator;
import io.wharf.table.model.Role;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates requests and runs their routes. Thread-safe.
 *
 * <p>Invariant: no handler sees a request that lacks a login, or that a page of another site made a
 * browser send.
 */
final class HttpRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpRouter.class);
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private record Credentials(String user, String password) {}

  private final Authenticator authenticator;
  private final List<Route> routes;

  HttpRouter(Authenticator authenticator, List<Route> routes) {
    this.authenticator = authenticator;
    this.routes = List.copyOf(routes);
  }

  HttpReply handleRequest(HttpRequest request, String clientAddress) {
    if (request.decoderResult().isFailure()) {
      return HttpReply.ofText(
          400, "malformed request: " + request.decoderResult().cause().getMessage());
    }
    Credentials credentials;
    HttpCall call;
    try {
      credentials = parseCredentials(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
      QueryStringDecoder target = new QueryStringDecoder(request.uri());
      call =
          new HttpCall(
              request.method().name(),
              credentials.user(),
              clientAddress,
              Route.splitPath(target.rawPath()).stream()
                  .map(segment -> new QueryStringDecoder(segment).path())
                  .toList(),
              target.parameters(),
              request.headers().get(HttpHeaderNames.USER_AGENT, ""),
              request.headers().get("Wharf-Null-Collections", ""));
    } catch (IllegalArgumentException e) {
      return HttpReply.ofText(400, "malformed request: " + e.getMessage());
    }
    for (Route route : routes) {
      if (!route.requiresLogin() && route.matches(call)) {
        return route.handler().apply(call);
      }
    }
    if (isCrossSite(request.headers())) {
      return HttpReply.ofText(
          403,
          "the Origin header must match the Host header, which must be a loopback address unless a password is set");
    }
    try {
      Authenticator.Client client =
          new Authenticator.Client(
              credentials.user(), clientAddress, true, !credentials.password().isEmpty());
      Role role =
          authenticator.authenticate(
              client,
              verifier -> PasswordChecker.checkPassword(verifier, credentials.password()),
              credentials::password);
      authenticator.recordLogin(client, role, null);
    } catch (RejectedExecutionException _) {
      return HttpReply.ofText(
          503, "too many logins with a high SCRAM iteration count are waiting: retry later");
    } catch (WharfException e) {
      if (!e.getSqlState().getCode().startsWith("28")) {
        return HttpReply.ofText(503, String.valueOf(e.getMessage()));
      }
      if (!credentials.password().isEmpty()) {
        LOGGER.warn("HTTP authentication failed with SQLSTATE {}", e.getSqlState().getCode());
      }
      return new HttpReply(
          401,
          Map.of("www-authenticate", "Basic realm=\"Wharf\", charset=\"UTF-8\""),
          "send a user name and its password with Basic authentication".getBytes(UTF_8));
    }
    return runRoute(call);
  }

  private HttpReply runRoute(HttpCall call) {
    try {
      for (Route route : routes) {
        if (route.matches(call)) {
          return route.handler().apply(call);
        }
      }
      return HttpReply.ofText(
          404,
          "no route for %s /%s".formatted(call.method(), String.join("/", call.pathSegments())));
    } catch (RuntimeException e) {
      LOGGER.error("{} {} failed", call.method(), call.pathSegments(), e);
      return HttpReply.ofText(500, String.valueOf(WharfException.from(e).getMessage()));
    }
  }

  /**
   * Without a password, a foreign host name that resolves to loopback would count as same-origin.
   */
  private boolean isCrossSite(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    return (origin != null && !origin.endsWith("://" + host))
        || (authenticator.trustsClients() && !LOOPBACK_HOST.matcher(host).matches());
  }

  private static Credentials parseCredentials(String authorization) {
    String[] parts = authorization.split(" ", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      String[] login = new String(Base64.getDecoder().decode(parts[1]), UTF_8).split(":", 2);
      return new Credentials(login[0], login.length == 2 ? login[1] : "");
    }
    return new Credentials(
        Role.BUILT_IN.name(),
        parts.length == 2 && parts[0].equalsIgnoreCase("Bearer") ? parts[1] : "");
  }
}
