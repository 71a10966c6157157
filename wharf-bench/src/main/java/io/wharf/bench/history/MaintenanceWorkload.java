package io.wharf.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs OPTIMIZE and VACUUM beside the other workloads, and at the end compares the store with
 * {@code system.files}.
 */
final class MaintenanceWorkload implements Workload {
  private static final String FULL_VACUUM = "VACUUM RETAIN '0 seconds'";
  private static final Pattern OBJECT_NAME = Pattern.compile("data/\\d+/[0-9a-f-]+\\.[a-z]+");
  private static final Pattern CONTINUATION_TOKEN =
      Pattern.compile("<NextContinuationToken>([^<]+)");
  private static final int MAX_COLLECTION_COUNT = 10;
  private static final Duration COLLECTION_PAUSE = Duration.ofSeconds(1);

  private final Optional<URI> storeUri;

  MaintenanceWorkload(Optional<URI> storeUri) {
    this.storeUri = storeUri;
  }

  @Override
  public void createTables(RecordingSession session) {}

  @Override
  public List<Actor> getActors() {
    List<String> tableNames =
        Stream.concat(
                Arrays.stream(ListTable.values()).map(ListTable::getName),
                Stream.of("history_accounts", "history_counters", "history_evolving", "shipments"))
            .toList();
    return List.of(
        Actor.of(
            1000,
            session ->
                session.call(
                    "OPTIMIZE",
                    Category.OTHER,
                    () ->
                        session.execute(
                            "OPTIMIZE "
                                + tableNames.get(
                                    ThreadLocalRandom.current().nextInt(tableNames.size()))))),
        Actor.of(
            15_000,
            session ->
                session.call(
                    "VACUUM",
                    Category.OTHER,
                    () ->
                        session.execute(
                            ThreadLocalRandom.current().nextInt(3) == 0
                                ? FULL_VACUUM
                                : "VACUUM RETAIN '10 seconds'"))));
  }

  /**
   * Automatic compaction may still be writing, so a difference counts only if it outlasts several
   * collections.
   */
  @Override
  public List<Violation> check(RecordingSession session)
      throws IOException, InterruptedException, SQLException {
    if (storeUri.isEmpty()) {
      return List.of();
    }
    for (int collectionCount = 1; ; collectionCount++) {
      session.execute(FULL_VACUUM);
      Set<String> storedNames = listObjects(storeUri.get());
      List<List<String>> files =
          session.query("SELECT object_name, stored_vector_count FROM system.files");
      List<String> indexNames =
          session
              .query(
                  "SELECT object_names FROM system.spanning_indexes UNION ALL SELECT object_names FROM system.idempotency_runs")
              .stream()
              .flatMap(index -> Arrays.stream(index.getFirst().split(",", -1)))
              .toList();
      Set<String> presentNames = new HashSet<>(storedNames);
      session
          .query("SELECT object_name FROM system.files WHERE is_inline")
          .forEach(file -> presentNames.add(file.getFirst()));
      List<Violation> violations = compareListing(presentNames, files, indexNames);
      if (violations.isEmpty() || collectionCount == MAX_COLLECTION_COUNT) {
        System.out.printf(
            "store: %d objects for %d data files after %d collections%n",
            storedNames.size(), files.size(), collectionCount);
        return violations;
      }
      Thread.sleep(COLLECTION_PAUSE);
    }
  }

  /**
   * {@code system.files} does not name deletion vectors, so only their number in each table is
   * checked.
   */
  static List<Violation> compareListing(
      Set<String> storedNames, List<List<String>> files, List<String> indexNames) {
    List<Violation> violations = new ArrayList<>();
    Set<String> unexplainedNames = new TreeSet<>(storedNames);
    Map<String, Long> vectorCountsByTable = new HashMap<>();
    for (List<String> file : files) {
      String name = file.getFirst();
      if (!unexplainedNames.remove(name)) {
        violations.add(new Violation(Promise.P1, "the store lacks the live file " + name));
      }
      unexplainedNames.remove(name.replace(".parquet", ".index"));
      vectorCountsByTable.merge(getTablePrefix(name), Long.parseLong(file.getLast()), Long::sum);
    }
    for (String name : indexNames) {
      if (!unexplainedNames.remove(name)) {
        violations.add(new Violation(Promise.P1, "the store lacks the live index " + name));
      }
    }
    for (String name : unexplainedNames) {
      if (!name.endsWith(".puffin")
          || vectorCountsByTable.merge(getTablePrefix(name), -1L, Long::sum) < 0) {
        violations.add(new Violation(Promise.P8, name + " is an orphan"));
      }
    }
    return violations;
  }

  private static String getTablePrefix(String objectName) {
    return objectName.substring(0, objectName.lastIndexOf('/'));
  }

  private static String readListing(HttpClient client, URI bucketUrl)
      throws IOException, InterruptedException {
    StringBuilder listing = new StringBuilder();
    for (URI url = bucketUrl; ; ) {
      String page =
          client
              .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString())
              .body();
      Matcher token = CONTINUATION_TOKEN.matcher(page);
      if (!token.find()) {
        return listing.append(page).toString();
      }
      listing.append(page);
      url =
          URI.create(bucketUrl + "?continuation-token=" + URLEncoder.encode(token.group(1), UTF_8));
    }
  }

  private static Set<String> listObjects(URI uri) throws IOException, InterruptedException {
    String listing;
    if (uri.getScheme() == null) {
      try (Stream<Path> paths = Files.walk(Path.of(uri.getPath()))) {
        listing = paths.map(Path::toString).collect(Collectors.joining("\n"));
      }
    } else {
      try (HttpClient client =
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
        listing = readListing(client, uri);
      }
    }
    return OBJECT_NAME
        .matcher(listing)
        .results()
        .map(match -> match.group())
        .collect(Collectors.toSet());
  }
}
