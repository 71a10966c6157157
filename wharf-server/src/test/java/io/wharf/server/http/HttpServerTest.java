package io.wharf.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.server.protocol.ServerOptions;
import io.wharf.table.model.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class HttpServerTest {
  private static final List<Route> ROUTES =
      List.of(
          Route.ofAuthenticated(
              "GET",
              "/echo/*",
              call ->
                  HttpReply.ofText(
                      200,
                      call.user()
                          + " "
                          + call.pathSegments().get(1)
                          + " "
                          + call.findQueryParameter("q"))));

  @Test
  void passesDecodedRequestToMatchingRoute() throws IOException {
    try (HttpServer server = startServer(null)) {
      assertThat(sendRequest(server, "/echo/a%2Fb+c?q=x+y", "Host: localhost"))
          .startsWith("HTTP/1.1 200")
          .endsWith("wharf a/b+c x y");
      assertThat(sendRequest(server, "/echo/a/b", "Host: localhost")).startsWith("HTTP/1.1 404");
      assertThat(sendRequest(server, "/echo/%zz", "Host: localhost")).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void requiresPasswordWhenConfigured() throws IOException {
    try (HttpServer server = startServer("secret")) {
      String basic =
          "Authorization: Basic "
              + Base64.getEncoder().encodeToString("wharf:secret".getBytes(UTF_8));
      assertThat(sendRequest(server, "/echo/a", "Host: localhost")).startsWith("HTTP/1.1 401");
      assertThat(sendRequest(server, "/echo/a", "Authorization: Bearer wrong"))
          .startsWith("HTTP/1.1 401");
      assertThat(sendRequest(server, "/echo/a", "Authorization: Bearer secret"))
          .endsWith("wharf a null");
      assertThat(sendRequest(server, "/echo/a", basic)).endsWith("wharf a null");
    }
  }

  @Test
  void queuesOnlyAFewLoginsAgainstAnExpensiveVerifier() throws Exception {
    String key = Base64.getEncoder().encodeToString(new byte[32]);
    Role role =
        new Role(
            1,
            "eve",
            1,
            false,
            true,
            "SCRAM-SHA-256$1000000:c2FsdA==$" + key + ":" + key,
            Long.MAX_VALUE,
            -1,
            Set.of(),
            Map.of(),
            Set.of(),
            Set.of());
    String login =
        "Authorization: Basic " + Base64.getEncoder().encodeToString("eve:x".getBytes(UTF_8));
    try (HttpServer server =
            new HttpServer(
                new ServerOptions(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    "secret",
                    false,
                    null,
                    100),
                name -> name.equals("eve") ? role : Role.BUILT_IN,
                ROUTES);
        ExecutorService clients = Executors.newCachedThreadPool()) {
      List<Future<String>> replies =
          clients.invokeAll(Collections.nCopies(60, () -> sendRequest(server, "/echo/a", login)));

      assertThat(replies).map(reply -> reply.get().split(" ", 3)[1]).containsOnly("401", "503");
      assertThat(sendRequest(server, "/echo/a", login)).startsWith("HTTP/1.1 401");
    }
  }

  @Test
  void refusesRequestsOfOtherSites() throws IOException {
    try (HttpServer server = startServer(null)) {
      assertThat(sendRequest(server, "/echo/a", "Host: other.invalid")).startsWith("HTTP/1.1 403");
      assertThat(sendRequest(server, "/echo/a", "Host: localhost\r\nOrigin: http://other.invalid"))
          .startsWith("HTTP/1.1 403");
    }
  }

  private static HttpServer startServer(String password) {
    return new HttpServer(
        new ServerOptions(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), password, false, null, 10),
        name -> name.equals("wharf") ? Role.BUILT_IN : null,
        ROUTES);
  }

  private static String sendRequest(HttpServer server, String target, String headers)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket
          .getOutputStream()
          .write(("GET " + target + " HTTP/1.1\r\n" + headers + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
