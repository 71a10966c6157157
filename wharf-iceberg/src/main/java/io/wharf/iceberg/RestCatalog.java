package io.wharf.iceberg;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The read operations of Iceberg's REST catalog API. A namespace is a schema. Thread-safe.
 *
 * <p>Invariant: a reply reflects every commit that was acknowledged before its request.
 */
public final class RestCatalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestCatalog.class);
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Reply EXISTS = new Reply(204, "");
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

  /** An HTTP status code, and a JSON body or none. */
  public record Reply(int statusCode, String body) {}

  private final CommitService commits;
  private final PublicationService publications;

  /** {@code storeLocation} is that of {@code store}: see {@link ObjectStores#getLocation}. */
  public RestCatalog(CommitService commits, ObjectStore store, String storeLocation) {
    this.commits = commits;
    this.publications = new PublicationService(commits, store, storeLocation);
  }

  /**
   * The engine that sends a request.
   *
   * @param userAgent the header of that name
   * @param acceptsEmptyForNull whether its user accepts that it reads a NULL list or map as empty
   */
  public record Client(String userAgent, boolean acceptsEmptyForNull) {
    /** Returns why this engine would misread {@code publication}, or null. */
    private @Nullable String findRefusal(Publisher.Publication publication) {
      if (!userAgent.startsWith("PyIceberg")) {
        return publication.otherReaderRefusal();
      }
      return publication.pyIcebergRefusal() != null || acceptsEmptyForNull
          ? publication.pyIcebergRefusal()
          : publication.nullCollectionRefusal();
    }
  }

  /** Answers one request of a client that does not identify itself. */
  public Reply handleRequest(
      String method, List<String> path, @Nullable String parent, String user) {
    return handleRequest(method, path, parent, user, new Client("", false));
  }

  /**
   * Answers one request.
   *
   * @param path the decoded segments after the catalog's base URI
   * @param parent the query parameter of that name, or null if it is absent
   * @param user the authenticated role
   */
  public Reply handleRequest(
      String method, List<String> path, @Nullable String parent, String user, Client client) {
    if (!method.equals("GET") && !method.equals("HEAD")) {
      return createError(
          403, "ForbiddenException", "the catalog is read-only: write through Wharf's SQL port");
    }
    if (path.equals(List.of("v1", "config"))) {
      return createReply(
          Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS));
    }
    if (path.size() < 2
        || path.size() > 5
        || !path.subList(0, 2).equals(List.of("v1", "namespaces"))
        || (path.size() > 3 && !path.get(3).equals("tables"))) {
      return createError(404, "NotFoundException", "no endpoint /" + String.join("/", path));
    }
    try {
      Snapshot snapshot = commits.getFreshSnapshot();
      Authorizer authorizer = Authorizer.of(user, snapshot);
      boolean testsExistence = method.equals("HEAD");
      if (path.size() == 2) {
        return listNamespaces(snapshot, parent);
      }
      String schemaName = path.get(2);
      if (path.size() == 5) {
        return loadTable(authorizer, schemaName, path.get(4), testsExistence, client);
      }
      if (!isPublished(snapshot, schemaName)) {
        return createNamespaceError(schemaName);
      }
      if (path.size() == 4) {
        return listTables(authorizer, schemaName);
      }
      return testsExistence
          ? EXISTS
          : createReply(Map.of("namespace", List.of(schemaName), "properties", Map.of()));
    } catch (IOException | RuntimeException e) {
      WharfException failure = WharfException.from(e);
      if (failure.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        // Clients retry a 5xx status, but this refusal lasts until the table's files change.
        return createError(400, "BadRequestException", String.valueOf(failure.getMessage()));
      }
      LOGGER.warn("catalog request {} failed", path, e);
      return failure.getSqlState() == SqlState.CANNOT_CONNECT_NOW
          ? createError(503, "ServiceUnavailableException", String.valueOf(failure.getMessage()))
          : createError(500, "ServiceFailureException", String.valueOf(failure.getMessage()));
    }
  }

  private static Reply listNamespaces(Snapshot snapshot, @Nullable String parent) {
    if (parent != null && !parent.isEmpty()) {
      return isPublished(snapshot, parent)
          ? createReply(Map.of("namespaces", List.of()))
          : createNamespaceError(parent);
    }
    return createReply(
        Map.of(
            "namespaces",
            snapshot.getSchemaNames().stream()
                .filter(name -> isPublished(snapshot, name))
                .map(name -> List.of(name))
                .toList()));
  }

  private static Reply listTables(Authorizer user, String schemaName) {
    return createReply(
        Map.of(
            "identifiers",
            user.snapshot().getTables().stream()
                .map(TableState::getDefinition)
                .filter(table -> table.schemaName().equals(schemaName) && user.canSelect(table))
                .map(TableDefinition::name)
                .sorted()
                .map(name -> Map.of("namespace", List.of(schemaName), "name", name))
                .toList()));
  }

  private Reply loadTable(
      Authorizer user, String schemaName, String name, boolean testsExistence, Client client)
      throws IOException {
    Snapshot snapshot = user.snapshot();
    TableState table =
        isPublished(snapshot, schemaName) ? snapshot.findTable(schemaName, name) : null;
    if (table != null && !user.canSelect(table.getDefinition())) {
      return createError(
          403,
          "ForbiddenException",
          "permission denied for table \"%s.%s\"".formatted(schemaName, name));
    }
    if (table != null && testsExistence) {
      return EXISTS;
    }
    Publisher.Publication publication =
        table == null ? null : publications.publishTable(table.getDefinition().id());
    if (table != null && publication == null) {
      // The table was dropped after its name was resolved, and a successor may have that name.
      return loadTable(
          Authorizer.of(user.role().name(), commits.getFreshSnapshot()),
          schemaName,
          name,
          false,
          client);
    }
    String refusal = publication == null ? null : client.findRefusal(publication);
    if (refusal != null) {
      throw new WharfException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, refusal);
    }
    return publication == null
        ? createError(
            404,
            "NoSuchTableException",
            "table \"%s.%s\" does not exist".formatted(schemaName, name))
        : createReply(
            Map.of(
                "metadata-location",
                publication.location(),
                "metadata",
                JSON.readTree(publication.json())));
  }

  /** The schemas of temporary tables are private to their sessions. */
  private static boolean isPublished(Snapshot snapshot, String schemaName) {
    return snapshot.getSchemaNames().contains(schemaName) && !schemaName.startsWith("pg_");
  }

  private static Reply createReply(Map<String, ?> body) {
    return new Reply(200, JSON.writeValueAsString(body));
  }

  private static Reply createNamespaceError(String schemaName) {
    return createError(
        404, "NoSuchNamespaceException", "schema \"%s\" does not exist".formatted(schemaName));
  }

  private static Reply createError(int statusCode, String type, String message) {
    return new Reply(
        statusCode,
        JSON.writeValueAsString(
            Map.of("error", Map.of("message", message, "type", type, "code", statusCode))));
  }
}
