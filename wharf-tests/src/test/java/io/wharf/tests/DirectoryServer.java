package io.wharf.tests;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import io.wharf.testports.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * OpenLDAP on 127.0.0.1, with the paths of Debian's package. It refuses every operation without
 * TLS.
 */
final class DirectoryServer implements AutoCloseable {
  static final String SUFFIX = "dc=example,dc=com";
  private static final String ADMINISTRATOR = "cn=admin," + SUFFIX;

  /** The port of StartTLS. The next one is that of ldaps. */
  final int port = TestPorts.reserveRange(2);

  private final Path directory;
  private Process process;

  /** {@code directory} has ca.pem, and server.pem and server.key for 127.0.0.1. */
  DirectoryServer(Path directory) throws Exception {
    this.directory = directory;
    Files.createDirectory(directory.resolve("ldap"));
    Files.writeString(
        directory.resolve("slapd.conf"),
        """
        include /etc/ldap/schema/core.schema
        include /etc/ldap/schema/cosine.schema
        include /etc/ldap/schema/inetorgperson.schema
        modulepath /usr/lib/ldap
        moduleload back_mdb
        TLSCertificateFile server.pem
        TLSCertificateKeyFile server.key
        security tls=1
        allow bind_anon_dn
        database mdb
        directory ldap
        suffix "%s"
        rootdn "%s"
        rootpw admin
        access to attrs=userPassword by anonymous auth
        access to * by dn.exact="uid=search,%1$s" read
        """
            .formatted(SUFFIX, ADMINISTRATOR));
    start();
    try (LDAPConnection connection = connect()) {
      connection.add("dn: " + SUFFIX, "objectClass: domain", "dc: example");
    }
    addUser("search", "search-s3cret");
  }

  void start() throws Exception {
    process =
        new ProcessBuilder(
                "/usr/sbin/slapd",
                "-d",
                "0",
                "-f",
                "slapd.conf",
                "-h",
                "ldap://127.0.0.1:%d ldaps://127.0.0.1:%d".formatted(port, port + 1))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("slapd.log").toFile())
            .start();
    while (true) {
      try {
        connect().close();
        return;
      } catch (LDAPException e) {
        if (!e.getResultCode().equals(ResultCode.CONNECT_ERROR)
            || process.waitFor(50, TimeUnit.MILLISECONDS)) {
          throw new IOException(
              "slapd has failed: " + Files.readString(directory.resolve("slapd.log")), e);
        }
      }
    }
  }

  void addUser(String name, String password) throws Exception {
    try (LDAPConnection connection = connect()) {
      connection.add(
          formatUserDn(name),
          new Attribute("objectClass", "inetOrgPerson"),
          new Attribute("uid", name),
          new Attribute("cn", name),
          new Attribute("sn", name),
          new Attribute("userPassword", password));
    }
  }

  /** Creates the group, or replaces its members. */
  void putGroup(String name, String... userNames) throws Exception {
    String dn = "cn=%s,%s".formatted(name, SUFFIX);
    List<String> members =
        Stream.concat(
                Stream.of(ADMINISTRATOR), Stream.of(userNames).map(DirectoryServer::formatUserDn))
            .toList();
    try (LDAPConnection connection = connect()) {
      if (connection.getEntry(dn) != null) {
        connection.delete(dn);
      }
      connection.add(
          dn,
          new Attribute("objectClass", "groupOfNames"),
          new Attribute("cn", name),
          new Attribute("member", members));
    }
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }

  private static String formatUserDn(String name) {
    return new RDN("uid", name) + "," + SUFFIX;
  }

  private LDAPConnection connect() throws LDAPException, GeneralSecurityException {
    return new LDAPConnection(
        new SSLUtil(new PEMFileTrustManager(directory.resolve("ca.pem").toFile()))
            .createSSLSocketFactory(),
        "127.0.0.1",
        port + 1,
        ADMINISTRATOR,
        "admin");
  }
}
