package io.wharf.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeTls;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Polling;
import io.wharf.rpc.Request;
import io.wharf.rpc.RpcNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/security.md with psql and HTTP, on processes with a password and mutual TLS. */
@Tag("tools")
class SecuredClusterTest {
  private static final String ADMINISTRATOR = "wharf:initial-s3cret";

  record Unregistered() implements Request<Boolean> {}

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    createCertificate("ca", List.of());
    createCertificate("node", List.of("-CA", "ca.pem", "-CAkey", "ca.key"));
    createCertificate("foreign", List.of());
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            1,
            1,
            "--password-file=" + Files.writeString(directory.resolve("password"), "initial-s3cret"),
            "--node-tls-certificate=" + directory.resolve("node.pem"),
            "--node-tls-key=" + directory.resolve("node.key"),
            "--node-tls-ca=" + directory.resolve("ca.pem"));
    assertThat(
            runPsql(
                ADMINISTRATOR,
                """
                CREATE TABLE shipments AS SELECT id FROM generate_series(1, 100000) id;
                CREATE TABLE salaries (amount integer);
                CREATE ROLE readers;
                CREATE USER dashboard PASSWORD 'dashboard-s3cret' CONNECTION LIMIT 5 IN ROLE readers;
                GRANT SELECT ON shipments TO readers;
                """))
        .isEmpty();
  }

  @AfterAll
  static void checkThatNoFileHoldsAPassword() throws IOException {
    cluster.close();
    cluster.assertNoFileContains("s3cret");
  }

  @Test
  void dashboardAccountCanReadButNotDelete() throws Exception {
    assertThat(
            runPsql(
                "dashboard:dashboard-s3cret",
                "DELETE FROM shipments; SELECT count(*) FROM shipments WHERE id > 0;"))
        .contains("permission denied for table shipments", "100000");
    String refusal = "password authentication failed";
    assertThat(runPsql("dashboard:initial-s3cret", "")).contains(refusal);
    assertThat(runPsql("missing:initial-s3cret", "")).contains(refusal);
    assertThat(runPsql("readers:initial-s3cret", "")).contains(refusal);
  }

  @Test
  void psqlChangesPasswordsAndListsRolesAndPrivileges() throws Exception {
    runPsql(
        ADMINISTRATOR,
        "CREATE USER ann PASSWORD 'old-s3cret';"
            + "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO ann;");
    runPsql("ann:old-s3cret", "\\password\nnew-s3cret\nnew-s3cret\n");
    assertThat(runPsql("ann:old-s3cret", "")).contains("password authentication failed");
    assertThat(runPsql("ann:new-s3cret", "\\du+\n\\drg\n\\drds\n\\dp\n\\ddp\n\\dn+\n\\dt\n"))
        .doesNotContain("ERROR")
        .contains(
            "dashboard|5 connections",
            "readers|Cannot login",
            "wharf|Superuser",
            "dashboard|readers|INHERIT, SET|wharf",
            "wharf|public|table|ann=r/wharf",
            "readers=r/wharf",
            "=U/wharf",
            "public|shipments|table|wharf");
  }

  @Test
  void icebergCatalogRefusesARoleThatMayReadOnlyAPartOfATable() throws Exception {
    runPsql(
        ADMINISTRATOR,
        """
        CREATE USER regional PASSWORD 'regional-s3cret';
        CREATE TABLE by_row AS SELECT 1 AS id;
        CREATE TABLE by_column AS SELECT 1 AS id, 2 AS amount;
        GRANT SELECT ON by_row TO regional;
        GRANT SELECT (id) ON by_column TO regional;
        """);
    String tables = "/iceberg/v1/namespaces/public/tables";
    String login = "regional:regional-s3cret";
    assertThat(fetchPath(tables + "/by_row", login).statusCode()).isEqualTo(200);

    assertThat(
            runPsql(
                ADMINISTRATOR,
                "ALTER TABLE by_row ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON by_row USING (id = 2);\n\\d by_row\n\\dp by_*\n"))
        .doesNotContain("ERROR")
        .contains("(u): id = 2", "id:\n  regional=r/wharf");

    for (String name : List.of("by_row", "by_column")) {
      assertThat(fetchPath(tables + "/" + name, login).statusCode()).isEqualTo(403);
      assertThat(fetchPath(tables, login).body()).doesNotContain(name);
      assertThat(fetchPath("/console/state", login).body()).doesNotContain(name);
    }
  }

  @Test
  void httpHasTheSameLoginsAndPrivileges() throws Exception {
    String tables = "/iceberg/v1/namespaces/public/tables";
    String dashboard = "dashboard:dashboard-s3cret";
    assertThat(fetchPath(tables, "dashboard:initial-s3cret").statusCode()).isEqualTo(401);
    assertThat(fetchPath(tables, dashboard).body())
        .contains("shipments")
        .doesNotContain("salaries");
    assertThat(fetchPath(tables + "/shipments", dashboard).statusCode()).isEqualTo(200);
    assertThat(fetchPath(tables + "/salaries", dashboard).statusCode()).isEqualTo(403);
    assertThat(fetchPath("/console/state", dashboard).body())
        .contains("shipments")
        .doesNotContain("salaries");
    assertThat(fetchPath("/metrics", dashboard).statusCode()).isEqualTo(403);
    runPsql(ADMINISTRATOR, "CREATE USER prometheus PASSWORD 'p-s3cret' IN ROLE pg_monitor;");
    assertThat(fetchPath("/metrics", "prometheus:p-s3cret").statusCode()).isEqualTo(200);

    runPsql(ADMINISTRATOR, "REVOKE CONNECT ON DATABASE wharf FROM PUBLIC;");
    assertThat(fetchPath(tables, dashboard).statusCode()).isEqualTo(403);
    assertThat(fetchPath(tables + "/shipments", dashboard).statusCode()).isEqualTo(403);
    assertThat(fetchPath("/console/state", dashboard).statusCode()).isEqualTo(403);
    runPsql(ADMINISTRATOR, "GRANT CONNECT ON DATABASE wharf TO PUBLIC;");
    assertThat(fetchPath(tables, dashboard).statusCode()).isEqualTo(200);
    String denials =
        "SELECT user_name FROM system.audit_log WHERE category = 'denial' AND action = 'HTTP /iceberg/**';";
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2), () -> runPsql(ADMINISTRATOR, denials).contains("dashboard")))
        .isTrue();
  }

  @Test
  void nodesAcceptOnlyCertificatesOfTheirAuthorityAndHost() throws Exception {
    NodeAddress worker =
        NodeAddress.parse(
            runPsql(ADMINISTRATOR, "SELECT address FROM system.nodes WHERE role = 'worker';")
                .strip());
    Path secretFile = cluster.getNodeDirectory("worker-0").resolve("../../node.secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secretFile)))
        .isEqualTo("rw-------");
    String secret = Files.readString(secretFile).strip();
    assertThat(callNode(worker, "", loadTls("node"))).isInstanceOf(NodeUnreachableException.class);
    assertThat(callNode(worker, secret, loadTls("node"))).hasMessageContaining("does not handle");
    assertThat(callNode(worker, secret, loadTls("foreign")))
        .isInstanceOf(NodeUnreachableException.class);
    assertThat(callNode(worker, secret, null)).isInstanceOf(NodeUnreachableException.class);
    assertThat(callNode(new NodeAddress("localhost", worker.port()), secret, loadTls("node")))
        .hasMessageContaining("No name matching localhost");
  }

  private static Throwable callNode(NodeAddress target, String secret, NodeTls tls) {
    try (RpcNode client =
        new RpcNode(new NodeAddress("client", 0), RpcNode.ANY_WAREHOUSE, secret, tls)) {
      return client.call(target, new Unregistered()).handle((_, e) -> e.getCause()).join();
    }
  }

  private static NodeTls loadTls(String name) {
    return NodeTls.load(
        directory.resolve(name + ".pem"),
        directory.resolve(name + ".key"),
        directory.resolve("ca.pem"));
  }

  private static void createCertificate(String name, List<String> signerArguments)
      throws Exception {
    List<String> command =
        new ArrayList<>(List.of(ClientPrograms.TOOLS.resolve("bin/openssl").toString()));
    command.addAll(
        List.of(
            ("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=%1$s"
                    + " -addext subjectAltName=IP:127.0.0.1 -keyout %1$s.key -out %1$s.pem")
                .formatted(name)
                .split(" ")));
    command.addAll(signerArguments);
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  /** Without a terminal, which setsid removes, psql reads a new password from the script. */
  private static String runPsql(String login, String script) throws Exception {
    String[] credentials = login.split(":", 2);
    ProcessBuilder builder =
        new ProcessBuilder(
                "setsid", "--wait", ClientPrograms.TOOLS.resolve("bin/psql").toString(), "-XqtAw")
            .redirectInput(Files.writeString(directory.resolve("script.sql"), script).toFile())
            .redirectErrorStream(true);
    ClientPrograms.setConnection(builder, cluster, credentials[0]);
    builder.environment().put("PGPASSWORD", credentials[1]);
    // Progress notices depend on the machine's speed.
    builder.environment().put("PGOPTIONS", "-c wharf.progress_interval=0");
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
  }

  private static HttpResponse<String> fetchPath(String path, String login) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(cluster.getHttpUrl(0) + path))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
