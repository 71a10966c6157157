package io.wharf.server.ldap;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import io.wharf.coordinator.access.SecretFiles;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code --ldap-file}.
 *
 * @param urls tried in order; an ldap:// connection is upgraded with StartTLS
 * @param caFile null to trust the JVM's authorities
 * @param searchLogin the account that finds users and groups; null to search anonymously
 * @param groupFilter matches a group that has the member {@code {dn}} or {@code {user}}
 */
public record LdapConfiguration(
    List<LDAPURL> urls,
    @Nullable Path caFile,
    @Nullable SearchLogin searchLogin,
    DN baseDn,
    String userAttribute,
    Filter userFilter,
    String groupFilter,
    Map<String, DN> groupsByRole) {
  private static final String ROLE_PREFIX = "role.";
  private static final Set<String> KEYS =
      Set.of(
          "url",
          "ca-file",
          "bind-dn",
          "bind-password-file",
          "base-dn",
          "user-attribute",
          "user-filter",
          "group-filter");

  /** An account of the directory. */
  public record SearchLogin(DN name, String password) {
    /** Omits the password. */
    @Override
    public String toString() {
      return name.toString();
    }
  }

  /**
   * Reads a file of {@link Properties}, or throws F0000. Its paths are relative to its directory.
   */
  public static LdapConfiguration read(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
      Map<String, String> values = new TreeMap<>();
      properties
          .stringPropertyNames()
          .forEach(key -> values.put(key, properties.getProperty(key).strip()));
      return parse(values, file);
    } catch (LDAPException | IllegalArgumentException e) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR,
          "invalid --ldap-file %s: %s".formatted(file, e.getMessage()),
          e);
    }
  }

  /**
   * Returns the filter of the groups that have a member. No character of its names has a meaning.
   */
  Filter createGroupFilter(String dn, String user) throws LDAPException {
    return Filter.create(
        Pattern.compile("\\{(dn|user)}")
            .matcher(groupFilter)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        Filter.encodeValue(match.group(1).equals("dn") ? dn : user))));
  }

  private static LdapConfiguration parse(Map<String, String> values, Path file)
      throws LDAPException, IOException {
    Map<String, DN> groupsByRole = new TreeMap<>();
    for (String key : values.keySet()) {
      if (key.startsWith(ROLE_PREFIX)) {
        groupsByRole.put(key.substring(ROLE_PREFIX.length()), new DN(getValue(values, key)));
      } else if (!KEYS.contains(key)) {
        throw new IllegalArgumentException("unknown key \"" + key + "\"");
      }
    }
    if (groupsByRole.isEmpty()) {
      throw new IllegalArgumentException(
          "no group may log in: add a line such as role.readers = cn=analysts,dc=example,dc=com");
    }

    LdapConfiguration configuration =
        new LdapConfiguration(
            parseUrls(getValue(values, "url")),
            values.containsKey("ca-file") ? file.resolveSibling(getValue(values, "ca-file")) : null,
            values.containsKey("bind-dn") || values.containsKey("bind-password-file")
                ? readSearchLogin(values, file)
                : null,
            new DN(getValue(values, "base-dn")),
            values.getOrDefault("user-attribute", "uid"),
            Filter.create(values.getOrDefault("user-filter", "(objectClass=*)")),
            values.getOrDefault("group-filter", "(|(member={dn})(uniqueMember={dn}))"),
            groupsByRole);
    if (configuration
        .createGroupFilter("dc=a", "a")
        .equals(configuration.createGroupFilter("dc=b", "b"))) {
      throw new IllegalArgumentException(
          "group-filter must contain {dn} or {user}, or every user would be in every group");
    }
    return configuration;
  }

  private static List<LDAPURL> parseUrls(String text) throws LDAPException {
    List<LDAPURL> urls = new ArrayList<>();
    for (String item : text.split("\\s+", -1)) {
      LDAPURL url = new LDAPURL(item);
      if (!List.of("ldap", "ldaps").contains(url.getScheme())
          || !url.hostProvided()
          || url.baseDNProvided()) {
        throw new IllegalArgumentException(
            "url must be ldaps://host[:port] or ldap://host[:port], not " + item);
      }
      urls.add(url);
    }
    return urls;
  }

  private static SearchLogin readSearchLogin(Map<String, String> values, Path file)
      throws LDAPException, IOException {
    String password =
        Files.readString(
                SecretFiles.register(file.resolveSibling(getValue(values, "bind-password-file"))))
            .lines()
            .findFirst()
            .orElse("");
    if (password.isEmpty()) {
      throw new IllegalArgumentException("the password in bind-password-file is empty");
    }
    return new SearchLogin(new DN(getValue(values, "bind-dn")), password);
  }

  private static String getValue(Map<String, String> values, String key) {
    String value = values.getOrDefault(key, "");
    if (value.isEmpty()) {
      throw new IllegalArgumentException(key + " has no value");
    }
    return value;
  }
}
