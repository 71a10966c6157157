package io.wharf.server.ldap;

import static java.util.Objects.requireNonNull;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.ExtendedResult;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import com.unboundid.util.ssl.SSLUtil;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An LDAP directory. Each check has its own connection. Thread-safe.
 *
 * <p>Invariant: no password is sent before the server has shown a trusted certificate for its host
 * name, and no referral is followed.
 */
public final class LdapDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LdapDirectory.class);
  private static final int TIMEOUT_MILLIS = 5000;

  /** Further logins wait, so that clients cannot exhaust the directory's connections. */
  private static final int MAX_CONNECTION_COUNT = 32;

  private final LdapConfiguration configuration;
  private final SSLContext tlsContext;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT, true);

  /** The server that answered last, which is tried first. */
  private volatile int preferredIndex;

  /** Makes no connection, so a coordinator starts while the directory is down. */
  public LdapDirectory(LdapConfiguration configuration) {
    this.configuration = configuration;
    try {
      this.tlsContext =
          configuration.caFile() == null
              ? SSLContext.getDefault()
              : createTlsContext(configuration.caFile());
    } catch (GeneralSecurityException e) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR, "cannot configure TLS for LDAP: " + e.getMessage(), e);
    }
  }

  /**
   * Returns for each mapped role whether {@code user} is in its group, or null if the name or the
   * password is wrong. Throws 57P03 if no server gives an answer.
   */
  public @Nullable Map<String, Boolean> findMemberships(String user, String password) {
    // A bind without a password would succeed, as an anonymous one.
    if (password.isEmpty()) {
      return null;
    }
    acquirePermit();
    try {
      List<LDAPURL> urls = configuration.urls();
      int firstIndex = preferredIndex;
      for (int count = 0; count < urls.size(); count++) {
        int index = (firstIndex + count) % urls.size();
        try (LDAPConnection connection = connect(urls.get(index))) {
          Map<String, Boolean> memberships = checkUser(connection, user, password);
          preferredIndex = index;
          return memberships;
        } catch (LDAPException e) {
          LOGGER.warn("LDAP server {} failed: {}", urls.get(index), e.getMessage());
        }
      }
      throw createUnavailableError();
    } finally {
      connectionPermits.release();
    }
  }

  /**
   * Uses the JDK's trust manager. The LDAP library's {@code PEMFileTrustManager} compares the names
   * and key identifiers of issuers, but verifies no signature.
   */
  private static SSLContext createTlsContext(Path caFile) throws GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    try (InputStream input = Files.newInputStream(caFile)) {
      authorities.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
      }
    } catch (IOException | CertificateException e) {
      throw new CertificateException("cannot read ca-file %s: %s".formatted(caFile, e), e);
    }
    if (authorities.size() == 0) {
      throw new CertificateException("ca-file " + caFile + " has no certificate");
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    return new SSLUtil(trust.getTrustManagers()).createSSLContext();
  }

  private void acquirePermit() {
    try {
      if (!connectionPermits.tryAcquire(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw createUnavailableError();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createUnavailableError();
    }
  }

  private LDAPConnection connect(LDAPURL url) throws LDAPException {
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
    options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
    options.setUseSynchronousMode(true);
    options.setFollowReferrals(false);
    options.setSSLSocketVerifier(
        new HostNameSSLSocketVerifier(
            /* allowWildcards= */ true, /* checkCNWhenSubjectAltNameIsPresent= */ false));
    String host = requireNonNull(url.getHost());
    if (url.getScheme().equals("ldaps")) {
      return new LDAPConnection(tlsContext.getSocketFactory(), options, host, url.getPort());
    }

    LDAPConnection connection = new LDAPConnection(options, host, url.getPort());
    try {
      ExtendedResult result =
          connection.processExtendedOperation(new StartTLSExtendedRequest(tlsContext));
      if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
        throw new LDAPException(result);
      }
      return connection;
    } catch (LDAPException e) {
      connection.close();
      throw e;
    }
  }

  private @Nullable Map<String, Boolean> checkUser(
      LDAPConnection connection, String user, String password) throws LDAPException {
    LdapConfiguration.SearchLogin searchLogin = configuration.searchLogin();
    if (searchLogin != null) {
      connection.bind(searchLogin.name().toString(), searchLogin.password());
    }
    String dn = findUser(connection, user);
    if (dn == null) {
      return null;
    }

    // The user's own account may have no right to read groups.
    Filter hasMember = configuration.createGroupFilter(dn, user);
    Map<String, Boolean> memberships = new HashMap<>();
    for (Map.Entry<String, DN> group : configuration.groupsByRole().entrySet()) {
      memberships.put(group.getKey(), matchesGroup(connection, group.getValue(), hasMember));
    }

    try {
      connection.bind(dn, password);
      return memberships;
    } catch (LDAPException e) {
      // Servers differ in their codes for a locked or expired account.
      if (e.getResultCode().isConnectionUsable()) {
        return null;
      }
      throw e;
    }
  }

  /**
   * The directory ignores letter case and some spaces, but role names do not. So an entry has one
   * name, or its user could escape the limits of a role by another spelling.
   */
  private @Nullable String findUser(LDAPConnection connection, String user) throws LDAPException {
    String attribute = configuration.userAttribute();
    List<SearchResultEntry> entries =
        connection
            .search(
                configuration.baseDn().toString(),
                SearchScope.SUB,
                Filter.createANDFilter(
                    Filter.createEqualityFilter(attribute, user), configuration.userFilter()),
                attribute)
            .getSearchEntries();
    if (entries == null || entries.size() != 1) {
      return null;
    }
    String[] names = entries.getFirst().getAttributeValues(attribute);
    return names != null && names.length == 1 && names[0].toLowerCase(Locale.ROOT).equals(user)
        ? entries.getFirst().getDN()
        : null;
  }

  private static boolean matchesGroup(LDAPConnection connection, DN group, Filter filter)
      throws LDAPException {
    try {
      return connection
              .search(group.toString(), SearchScope.BASE, filter, SearchRequest.NO_ATTRIBUTES)
              .getEntryCount()
          > 0;
    } catch (LDAPSearchException e) {
      if (!e.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)) {
        throw e;
      }
      LOGGER.warn("LDAP group {} does not exist, or bind-dn may not read it", group);
      return false;
    }
  }

  private static WharfException createUnavailableError() {
    return new WharfException(
        SqlState.CANNOT_CONNECT_NOW,
        "no LDAP server could check the login: the coordinator's log has the cause");
  }
}
