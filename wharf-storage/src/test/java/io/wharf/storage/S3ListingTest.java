package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pattern lists and retains no more of a bucket than it needs. Each page has one key. */
class S3ListingTest {
  private static final List<String> KEYS =
      Stream.concat(Stream.of("a.csv"), IntStream.range(100, 200).mapToObj(id -> "b/" + id))
          .toList();

  private final AtomicInteger pageCount = new AtomicInteger();
  private HttpServer server;
  private ExternalFiles files;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendPage);
    server.start();
    files = new ExternalFiles(S3ObjectStoreTest.createOptions(server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    files.close();
    server.stop(0);
  }

  @Test
  void omitsSubdirectoriesThatThePatternCannotMatch() throws IOException {
    assertThat(files.expand("s3://lake/*.csv"))
        .map(ExternalFiles.ExternalFile::location)
        .containsExactly("s3://lake/a.csv");
    assertThat(pageCount).hasValue(2);
  }

  @Test
  void endsTheListingWhenItsMemoryIsRefused() {
    assertFailsWith(
        SqlState.OUT_OF_MEMORY,
        () ->
            files.expand(
                "s3://lake/**",
                _ -> {
                  throw new WharfException(SqlState.OUT_OF_MEMORY, "the pool is full");
                }));
    assertThat(pageCount).hasValue(2);
  }

  private void sendPage(HttpExchange exchange) throws IOException {
    pageCount.incrementAndGet();
    Map<String, String> query =
        Arrays.stream(exchange.getRequestURI().getQuery().split("&"))
            .map(parameter -> parameter.split("=", 2))
            .collect(
                Collectors.toMap(parts -> parts[0], parts -> parts.length > 1 ? parts[1] : ""));
    String prefix = query.getOrDefault("prefix", "");
    List<String> keys =
        KEYS.stream()
            .filter(key -> key.startsWith(prefix))
            .filter(key -> !query.containsKey("delimiter") || key.indexOf('/', prefix.length()) < 0)
            .filter(key -> key.compareTo(query.getOrDefault("continuation-token", "")) > 0)
            .toList();
    StringBuilder page = new StringBuilder("<ListBucketResult>");
    page.append("<IsTruncated>").append(keys.size() > 1).append("</IsTruncated>");
    if (keys.size() > 1) {
      page.append("<NextContinuationToken>%s</NextContinuationToken>".formatted(keys.getFirst()));
    }
    if (!keys.isEmpty()) {
      page.append("<Contents><Key>%s</Key><Size>1</Size></Contents>".formatted(keys.getFirst()));
    }
    byte[] body = page.append("</ListBucketResult>").toString().getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
