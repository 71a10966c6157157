package io.wharf.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import io.wharf.server.ldap.LdapConfiguration;
import io.wharf.server.ldap.LdapDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Logins over SQL and HTTP, on real processes, against OpenLDAP. */
@Tag("tools")
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class LdapLoginTest {
  private static final String PASSWORD = "pässword-s3cret";

  @TempDir static Path directory;
  @AutoClose private static DirectoryServer server;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers() throws Exception {
    // The two authorities differ only in their keys.
    for (String name : List.of("ca", "rekeyed-ca")) {
      createCertificate(
          name,
          "DNS:ca",
          List.of("-subj", "/CN=ca", "-addext", "subjectKeyIdentifier=01:02:03:04"));
    }
    createCertificate(
        "server",
        "IP:127.0.0.1",
        List.of("-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"));
    createCertificate("foreign", "IP:127.0.0.1", List.of());
    server = new DirectoryServer(directory);
    for (String name :
        List.of(
            "ann",
            "bob",
            "Carol",
            "dan",
            "eve",
            "o(b*,x",
            "local",
            "wharf",
            "outsider",
            "missing_role",
            "pooled")) {
      server.addUser(name, PASSWORD);
    }
    server.putGroup(
        "analysts",
        "ann",
        "Carol",
        "dan",
        "eve",
        "o(b*,x",
        "local",
        "wharf",
        "pooled",
        "missing_role");
    server.putGroup("finance");
    Files.writeString(directory.resolve("search-password"), "search-s3cret\n");

    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            2,
            1,
            "--password-file=" + Files.writeString(directory.resolve("password"), "initial-s3cret"),
            "--tls-certificate=" + directory.resolve("server.pem"),
            "--tls-key=" + directory.resolve("server.key"),
            "--ldap-file=" + writeConfiguration("ldap.conf", ""));
    administer(
        "CREATE ROLE readers; CREATE ROLE accountants; CREATE ROLE extra; CREATE TABLE t AS SELECT 7 AS id; GRANT SELECT ON t TO readers");
  }

  @AfterAll
  static void checkThatNoFileHoldsAPassword() throws IOException {
    cluster.close();
    cluster.assertNoFileContains("s3cret");
  }

  @Test
  void firstLoginCreatesARoleWithThePrivilegesOfItsGroups() throws Exception {
    assertThat(query("ann", PASSWORD, "SELECT current_user || id FROM t")).isEqualTo("ann7");
    assertThat(query("o(b*,x", PASSWORD, "TABLE t")).isEqualTo("7");
    assertThat(
            administer(
                "SELECT action FROM system.audit_log WHERE user_name = 'ann' AND category = 'access'"))
        .isEqualTo("CREATE LDAP ROLE IN (readers)");
  }

  @Test
  void concurrentFirstLoginsShareOneRole() {
    List<CompletableFuture<String>> logins =
        IntStream.range(0, 8)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> query("pooled", PASSWORD, "TABLE t"), Thread::startVirtualThread))
            .toList();

    assertThat(logins).allSatisfy(login -> assertThat(login.join()).isEqualTo("7"));
  }

  @Test
  void removalFromGroupEndsAdminOption() throws Exception {
    String admins = "SELECT coalesce(admins, 'none') FROM system.roles WHERE name = 'accountants'";
    server.putGroup("finance", "pooled");
    assertThat(query("pooled", PASSWORD, admins)).isEqualTo("none");
    administer("GRANT accountants TO pooled WITH ADMIN OPTION");
    assertThat(query("pooled", PASSWORD, admins)).isEqualTo("{pooled}");

    server.putGroup("finance");

    assertThat(query("pooled", PASSWORD, "GRANT accountants TO pooled")).isEqualTo("42501");
  }

  @Test
  void eachLoginUpdatesOnlyTheMappedRoles() throws Exception {
    String groups =
        "SELECT string_agg(role_name, ',' ORDER BY role_name) FROM system.role_members WHERE member_name = 'bob' AND direct";
    server.putGroup("finance", "bob");
    assertThat(query("bob", PASSWORD, groups)).isEqualTo("accountants");
    administer("GRANT extra, readers TO bob");
    assertThat(query("bob", PASSWORD, groups)).isEqualTo("accountants,extra");

    server.putGroup("finance");

    assertThat(query("bob", PASSWORD, "SELECT 1")).isEqualTo("28000");
    assertThat(administer(groups)).isEqualTo("extra");
  }

  @Test
  void refusesWrongPasswordsAndOtherSpellings() {
    assertThat(query("carol", PASSWORD, "TABLE t")).isEqualTo("7");
    assertThat(query("carol", "wrong", "TABLE t")).isEqualTo("28P01");
    for (String name : List.of("Carol", "carol ", "car*", "nobody")) {
      assertThat(query(name, PASSWORD, "TABLE t")).as(name).isEqualTo("28P01");
    }
    assertThat(query("outsider", PASSWORD, "SELECT 1")).isEqualTo("28000");
    assertThat(
            administer(
                "SELECT count(*) FROM system.roles WHERE name IN ('Carol', 'outsider', 'nobody')"))
        .isEqualTo("0");

    administer("ALTER ROLE carol NOLOGIN");
    assertThat(query("carol", PASSWORD, "TABLE t")).isEqualTo("28000");
  }

  @Test
  void directoryCannotTakeOverALocalRoleUntilASuperuserConvertsIt() {
    administer("CREATE USER local CREATEROLE PASSWORD 'local-s3cret'");
    assertThat(query("wharf", PASSWORD, "SELECT 1")).isEqualTo("28P01");
    assertThat(query("local", PASSWORD, "SELECT 1")).isEqualTo("28P01");
    assertThat(administer("ALTER ROLE wharf LDAP")).isEqualTo("22023");

    administer("ALTER ROLE local LDAP");

    assertThat(query("local", "local-s3cret", "SELECT 1")).isEqualTo("28P01");
    assertThat(query("local", PASSWORD, "ALTER ROLE local PASSWORD 'other-s3cret'"))
        .isEqualTo("22023");
    assertThat(query("local", PASSWORD, "CREATE USER future LDAP")).isEqualTo("42501");
  }

  @Test
  void firstLoginCreatesNoRoleWithTheNameOfAMappedRole() {
    assertThat(query("missing_role", PASSWORD, "SELECT 1")).isEqualTo("28000");
    assertThat(administer("SELECT count(*) FROM system.roles WHERE name = 'missing_role'"))
        .isEqualTo("0");
  }

  @Test
  void logsInOverHttpAndReportsAnOutage() throws Exception {
    assertThat(fetchStatus("dan", "")).isEqualTo(401);
    assertThat(fetchStatus("dan", PASSWORD)).isEqualTo(200);
    assertThat(fetchStatus("dan", "wrong")).isEqualTo(401);
    assertThat(fetchStatus("dan", "")).isEqualTo(401);

    server.close();
    try {
      assertThat(fetchStatus("dan", PASSWORD)).isEqualTo(200);
      assertThat(fetchStatus("eve", PASSWORD)).isEqualTo(503);
      assertThat(query("dan", PASSWORD, "TABLE t")).isEqualTo("57P03");
      assertThat(administer("TABLE t")).isEqualTo("7");
    } finally {
      server.start();
    }
    assertThat(fetchStatus("eve", PASSWORD)).isEqualTo(200);
  }

  @Test
  void usesStartTlsAndOnlyAVerifiedServer() throws IOException {
    String startTls = "url = ldap://127.0.0.1:" + server.port;
    assertThat(openDirectory(startTls).findMemberships("ann", PASSWORD))
        .containsEntry("readers", true);
    // The certificate does not name the first host.
    assertThat(
            openDirectory(
                    "url = ldaps://localhost:%1$d ldaps://127.0.0.1:%1$d"
                        .formatted(server.port + 1))
                .findMemberships("ann", PASSWORD))
        .containsEntry("readers", true);

    for (String line :
        List.of(
            "ca-file = foreign.pem",
            "ca-file = rekeyed-ca.pem",
            startTls + "\nca-file = rekeyed-ca.pem",
            startTls + "\nca-file = foreign.pem",
            "url = ldaps://localhost:" + (server.port + 1),
            "url = ldap://localhost:" + server.port)) {
      LdapDirectory unverified = openDirectory(line);
      assertThatThrownBy(() -> unverified.findMemberships("ann", PASSWORD))
          .as(line)
          .hasMessageContaining("no LDAP server");
    }
  }

  @Test
  void refusesAnUnsafeOrMistypedConfiguration() {
    Map.of(
            "basedn = x",
            "unknown key \"basedn\"",
            "url = https://127.0.0.1",
            "invalid --ldap-file",
            "group-filter = (cn=*)",
            "{dn} or {user}",
            "ca-file = search-password",
            "cannot read ca-file",
            "bind-password-file =",
            "has no value")
        .forEach(
            (line, message) ->
                assertThatThrownBy(() -> openDirectory(line)).hasMessageContaining(message));
    assertThatThrownBy(
            () ->
                TestCluster.start(
                        directory.resolve("plain"),
                        1,
                        1,
                        "--ldap-file=" + directory.resolve("ldap.conf"))
                    .close())
        .hasMessageContaining("--ldap-file needs --tls-certificate");
  }

  private static LdapDirectory openDirectory(String overrides) throws IOException {
    return new LdapDirectory(LdapConfiguration.read(writeConfiguration("other.conf", overrides)));
  }

  private static Path writeConfiguration(String name, String overrides) throws IOException {
    return Files.writeString(
        directory.resolve(name),
        """
        url = ldaps://127.0.0.1:%1$d
        ca-file = ca.pem
        bind-dn = uid=search,%2$s
        bind-password-file = search-password
        base-dn = %2$s
        role.readers = cn=analysts,%2$s
        role.accountants = cn=finance,%2$s
        role.missing_role = cn=analysts,%2$s
        role.pg_monitor = cn=missing_group,%2$s
        %3$s
        """
            .formatted(server.port + 1, DirectoryServer.SUFFIX, overrides));
  }

  private static String administer(String sql) {
    return query("wharf", "initial-s3cret", sql);
  }

  /** Returns the first value of the result, "" without one, or the SQLSTATE of an error. */
  private static String query(String user, String password, String sql) {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/wharf?sslmode=verify-full&sslrootcert=%s"
            .formatted(
                cluster.getPort(ThreadLocalRandom.current().nextInt(2)),
                directory.resolve("ca.pem"));
    try (Connection connection = DriverManager.getConnection(url, user, password);
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static int fetchStatus(String user, String password) throws Exception {
    SSLContext tls =
        new SSLUtil(new PEMFileTrustManager(directory.resolve("ca.pem").toFile()))
            .createSSLContext();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client
          .send(
              HttpRequest.newBuilder(
                      URI.create(
                          cluster.getHttpUrl(0).replace("http:", "https:") + "/console/state"))
                  .header(
                      "Authorization",
                      "Basic "
                          + Base64.getEncoder()
                              .encodeToString((user + ":" + password).getBytes(UTF_8)))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static void createCertificate(String name, String subjectName, List<String> options)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-noenc",
                "-days",
                "2",
                "-subj",
                "/CN=" + name,
                "-addext",
                "subjectAltName=" + subjectName,
                "-keyout",
                name + ".key",
                "-out",
                name + ".pem"));
    command.addAll(options);
    assertThat(
            new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor())
        .isZero();
  }
}
