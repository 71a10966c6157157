package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.SessionCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Parses the statements on roles and privileges.
 *
 * <p>Invariant: no error in a role's options quotes a token, which may be a password.
 */
final class AccessParser {
  private static final Set<String> ROLE_KINDS = Keywords.splitWords("role user group");
  private static final Set<String> CURRENT_USER_NAMES =
      Keywords.splitWords("current_user current_role");

  /** Each states what holds for every role. */
  private static final Set<String> IMPLIED_OPTIONS =
      Keywords.splitWords("inherit nocreatedb noreplication");

  private static final Set<String> UNSUPPORTED_OPTIONS =
      Keywords.splitWords("noinherit createdb replication role admin rename");
  private static final Set<String> UNSUPPORTED_OBJECTS =
      Keywords.splitWords(
          "domain foreign function language large parameter procedure routine sequence tablespace type");

  private final TokenStream tokens;

  AccessParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  static boolean startsCommand(TokenStream tokens) {
    return tokens.isAt("grant")
        || tokens.isAt("revoke")
        || tokens.isAt("reassign")
        || tokens.isAt("drop", "owned")
        || tokens.isAt("alter", "default")
        || (tokens.isAt("alter", "schema") && tokens.peek(3).is("owner"))
        || ((tokens.isAt("create") || tokens.isAt("alter") || tokens.isAt("drop"))
            && tokens.peek(1).isKeywordIn(ROLE_KINDS));
  }

  AccessCommand parseCommand() {
    if (tokens.accept("reassign")) {
      tokens.expect("owned", "by");
      List<String> names = parseRoleNames();
      tokens.expect("to");
      return new AccessCommand.ReassignOwned(names, parseRoleName());
    }
    if (tokens.accept("drop", "owned")) {
      tokens.expect("by");
      List<String> names = parseRoleNames();
      tokens.refuse("cascade", "DROP OWNED with CASCADE");
      tokens.accept("restrict");
      return new AccessCommand.DropOwned(names);
    }
    if (tokens.accept("alter", "default")) {
      return parseDefaultPrivileges();
    }
    if (tokens.accept("alter", "schema")) {
      AccessCommand.Target schema = new AccessCommand.Schemas(List.of(tokens.expectIdentifier()));
      return parseOwner("ALTER SCHEMA", schema);
    }
    if (tokens.accept("create")) {
      boolean isUser = tokens.next().is("user");
      String name = parseRoleName();
      List<String> groupNames = new ArrayList<>();
      return new AccessCommand.CreateRole(name, isUser, parseOptions(true, groupNames), groupNames);
    }
    if (tokens.accept("alter")) {
      tokens.next();
      return parseAlterRole();
    }
    if (tokens.accept("drop")) {
      tokens.next();
      boolean ifExists = tokens.accept("if", "exists");
      return new AccessCommand.DropRoles(parseRoleNames(), ifExists);
    }
    return parseGrant();
  }

  /** Parses OWNER TO and a role. */
  AccessCommand parseOwner(String commandTag, AccessCommand.Target target) {
    tokens.expect("owner", "to");
    return new AccessCommand.SetOwner(commandTag, target, parseRoleName());
  }

  String parseRoleName() {
    if (tokens.peek().isKeywordIn(CURRENT_USER_NAMES)) {
      tokens.next();
      return AccessCommand.CURRENT_USER;
    }
    tokens.require(tokens.peek().isFunctionName());
    return tokens.next().text();
  }

  private List<String> parseRoleNames() {
    return tokens.parseList(this::parseRoleName);
  }

  private AccessCommand parseAlterRole() {
    tokens.refuse("all", "ALTER ROLE ALL");
    String name = parseRoleName();
    if (!tokens.isAt("set") && !tokens.isAt("reset")) {
      return new AccessCommand.AlterRole(name, parseOptions(false, new ArrayList<>()));
    }
    return switch (new SessionCommandParser(tokens).parseSessionCommand()) {
      case SessionCommand.SetVariable set ->
          new AccessCommand.SetRoleSetting(name, set.name(), set.values());
      case SessionCommand.ResetVariable reset ->
          new AccessCommand.SetRoleSetting(name, reset.name(), List.of());
      default -> throw tokens.createUnsupportedError("this form of ALTER ROLE ... SET");
    };
  }

  /** Adds the roles of IN ROLE, which only a new role may have, to {@code groupNames}. */
  private AccessCommand.RoleOptions parseOptions(boolean isNewRole, List<String> groupNames) {
    Boolean isAdministrator = null;
    Boolean canLogin = null;
    AccessCommand.Password password = null;
    String validUntil = null;
    Integer connectionLimit = null;
    Map<RoleAttribute, Boolean> attributes = new EnumMap<>(RoleAttribute.class);
    Set<String> seenOptions = new HashSet<>();
    tokens.accept("with");
    while (!tokens.isAtStatementEnd()) {
      tokens.accept("encrypted");
      Token option = tokens.peek();
      requireOption(seenOptions.add(option.text().replaceFirst("^no", "")), "each option once");
      if (option.isKeywordIn(UNSUPPORTED_OPTIONS)) {
        throw tokens.createUnsupportedError(
            "the role option " + option.text().toUpperCase(Locale.ROOT));
      } else if (tokens.acceptEither("superuser", "nosuperuser")) {
        isAdministrator = option.is("superuser");
      } else if (tokens.acceptEither("login", "nologin")) {
        canLogin = option.is("login");
      } else if (tokens.acceptEither("bypassrls", "nobypassrls")) {
        attributes.put(RoleAttribute.BYPASSRLS, option.is("bypassrls"));
      } else if (tokens.acceptEither("createrole", "nocreaterole")) {
        attributes.put(RoleAttribute.CREATEROLE, option.is("createrole"));
      } else if (tokens.acceptEither("ldap", "noldap")) {
        attributes.put(RoleAttribute.LDAP, option.is("ldap"));
      } else if (tokens.accept("password")) {
        password =
            new AccessCommand.Password(
                tokens.accept("null") ? "" : parseString("a password in single quotes"));
      } else if (tokens.accept("valid", "until")) {
        validUntil = parseString("a timestamp in single quotes");
      } else if (tokens.accept("connection", "limit")) {
        requireOption(tokens.isAt("-") || tokens.isAt(Token.Kind.NUMBER), "an integer");
        connectionLimit = tokens.expectInteger();
      } else if (isNewRole && (tokens.accept("in", "role") || tokens.accept("in", "group"))) {
        groupNames.addAll(parseRoleNames());
      } else {
        requireOption(
            option.isKeywordIn(IMPLIED_OPTIONS),
            "[NO]SUPERUSER, [NO]LOGIN, [NO]CREATEROLE, [NO]BYPASSRLS, [NO]LDAP, PASSWORD, VALID UNTIL or CONNECTION LIMIT");
        tokens.next();
      }
    }
    return new AccessCommand.RoleOptions(
        isAdministrator, canLogin, password, validUntil, connectionLimit, attributes);
  }

  private String parseString(String expected) {
    requireOption(tokens.isAt(Token.Kind.STRING), expected);
    return tokens.expectString();
  }

  private void requireOption(boolean condition, String expected) {
    if (!condition) {
      throw tokens.createError(
          SqlState.SYNTAX_ERROR, "syntax error in role options: expected " + expected);
    }
  }

  private AccessCommand parseDefaultPrivileges() {
    tokens.expect("privileges");
    List<String> creatorNames = List.of(AccessCommand.CURRENT_USER);
    List<String> schemaNames = List.of();
    while (tokens.isAt("for") || tokens.isAt("in")) {
      if (tokens.accept("for")) {
        tokens.require(tokens.acceptEither("role", "user"));
        creatorNames = parseRoleNames();
      } else {
        tokens.expect("in", "schema");
        schemaNames = tokens.parseList(tokens::expectIdentifier);
      }
    }
    boolean isGranted = parseIsGranted();
    Set<Privilege> privileges = resolvePrivileges(parseGrantedNames(new ArrayList<>(), false));
    tokens.expect("on");
    if (!tokens.accept("tables")) {
      throw tokens.createUnsupportedError("ALTER DEFAULT PRIVILEGES on other objects than TABLES");
    }
    return new AccessCommand.GrantPrivileges(
        isGranted,
        privileges,
        List.of(),
        new AccessCommand.FutureRelations(creatorNames, schemaNames),
        parseGrantees(isGranted));
  }

  private AccessCommand parseGrant() {
    boolean isGranted = parseIsGranted();
    boolean revokesAdminOption = !isGranted && tokens.accept("admin", "option");
    if (revokesAdminOption) {
      tokens.expect("for");
    }
    boolean isAll = tokens.isAt("all");
    List<AccessCommand.ColumnPrivileges> columnPrivileges = new ArrayList<>();
    List<String> names = parseGrantedNames(columnPrivileges, true);
    if (!isAll && columnPrivileges.isEmpty() && !tokens.isAt("on")) {
      List<String> memberNames = parseGrantees(isGranted);
      boolean grantsAdminOption = isGranted && tokens.accept("with");
      if (grantsAdminOption
          && !tokens.accept("admin", "option")
          && !tokens.accept("admin", "true")) {
        throw tokens.createUnsupportedError("an option of a membership other than ADMIN OPTION");
      }
      return new AccessCommand.GrantRoles(
          isGranted, names, memberNames, grantsAdminOption || revokesAdminOption);
    }

    tokens.require(!revokesAdminOption);
    Set<Privilege> privileges =
        names.isEmpty() && !columnPrivileges.isEmpty() ? null : resolvePrivileges(names);
    tokens.expect("on");
    AccessCommand.Target target = parseTarget();
    return new AccessCommand.GrantPrivileges(
        isGranted, privileges, columnPrivileges, target, parseGrantees(isGranted));
  }

  private boolean parseIsGranted() {
    boolean isGranted = tokens.isAt("grant");
    tokens.require(tokens.acceptEither("grant", "revoke"));
    if (tokens.isAt("grant", "option")) {
      throw tokens.createUnsupportedError("a GRANT OPTION");
    }
    return isGranted;
  }

  /**
   * Returns the names of privileges or roles, and none for ALL. Adds those with a column list to
   * {@code columnPrivileges} instead.
   */
  private List<String> parseGrantedNames(
      List<AccessCommand.ColumnPrivileges> columnPrivileges, boolean allowsColumns) {
    List<String> names = new ArrayList<>();
    boolean isAll = tokens.accept("all");
    if (isAll) {
      tokens.accept("privileges");
    }
    do {
      List<String> item = isAll ? List.of() : List.of(tokens.expectLabel());
      if (allowsColumns && tokens.isAt("(")) {
        columnPrivileges.add(
            new AccessCommand.ColumnPrivileges(resolvePrivileges(item), tokens.parseColumnNames()));
      } else {
        names.addAll(item);
      }
    } while (!isAll && tokens.accept(","));
    return names;
  }

  private Set<Privilege> resolvePrivileges(List<String> names) {
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (String name : names) {
      privileges.add(
          Arrays.stream(Privilege.values())
              .filter(
                  value -> value.name().equalsIgnoreCase(name.equals("temp") ? "temporary" : name))
              .findFirst()
              .orElseThrow(() -> tokens.createUnsupportedError("the privilege \"" + name + "\"")));
    }
    return privileges;
  }

  private AccessCommand.Target parseTarget() {
    if (tokens.accept("all")) {
      if (!tokens.accept("tables")) {
        throw tokens.createUnsupportedError("ON ALL with other objects than TABLES");
      }
      tokens.expect("in", "schema");
      return new AccessCommand.AllRelations(tokens.parseList(tokens::expectIdentifier));
    }
    if (tokens.peek(1).kind() == Token.Kind.STRING && tokens.accept("location")) {
      return new AccessCommand.Location(tokens.expectLocation());
    }
    // None of these keywords is reserved, so each may also be the name of a table.
    if (tokens.peek(1).isIdentifier()) {
      if (tokens.accept("schema")) {
        return new AccessCommand.Schemas(tokens.parseList(tokens::expectIdentifier));
      }
      if (tokens.accept("erase", "domain")) {
        return new AccessCommand.EraseDomain(tokens.expectIdentifier());
      }
      if (tokens.accept("database")) {
        return new AccessCommand.Database(tokens.expectIdentifier());
      }
      if (tokens.peek().isKeywordIn(UNSUPPORTED_OBJECTS)) {
        throw tokens.createUnsupportedError("ON " + tokens.peek().text().toUpperCase(Locale.ROOT));
      }
    }
    tokens.accept("table");
    return new AccessCommand.Relations(tokens.parseList(tokens::parseQualifiedName), false);
  }

  private List<String> parseGrantees(boolean isGranted) {
    tokens.expect(isGranted ? "to" : "from");
    tokens.accept("group");
    List<String> names = parseRoleNames();
    if (tokens.isAt("with", "grant")) {
      throw tokens.createUnsupportedError("a GRANT OPTION");
    }
    if (!isGranted) {
      tokens.acceptEither("cascade", "restrict");
    }
    return names;
  }
}
