package io.wharf.coordinator.system;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.protocol.admin.SessionMessages;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.access.AccessControl;
import io.wharf.table.access.AccessList;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import io.wharf.text.ArrayText;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables of roles, privileges and sessions. None shows a verifier or a cancel key. */
final class AccessTables {
  private record MemberRow(String groupName, Role member, boolean hasAdminOption) {}

  private record PrivilegeRow(
      Securable.Kind kind,
      String schemaName,
      String name,
      String granteeName,
      Privilege privilege) {}

  private AccessTables() {}

  /** The owner of an object of {@code kind}, and what is granted on it. */
  record Ownership(String ownerName, long ownerId, Securable.Kind kind, AccessList accessList) {
    /** The session's user owns its temporary schema, and all in it. */
    static Ownership of(Securable object, String schemaName, Authorizer user) {
      if (schemaName.equals(user.temporarySchemaName())) {
        return new Ownership(
            user.role().name(), user.role().id(), object.kind(), AccessList.PRIVATE);
      }
      AccessControl access = user.getAccess();
      AccessList list = access.getList(object);
      String ownerName = list.ownerName();
      return new Ownership(ownerName, access.getRole(ownerName).id(), object.kind(), list);
    }

    /** Returns the text of an {@code aclitem[]}, or null if nothing is granted. */
    @Nullable String formatAccessList() {
      if (accessList.grants().isEmpty()) {
        return null;
      }
      List<String> items = new ArrayList<>();
      items.add(formatItem(ownerName, kind.listPrivileges(), ownerName));
      accessList.grants().forEach((name, held) -> items.add(formatItem(name, held, ownerName)));
      return ArrayText.format(items);
    }

    /** Returns the text of a column's {@code aclitem[]}, or null if nothing is granted on it. */
    @Nullable String formatColumnList(AccessList list) {
      return list.grants().isEmpty()
          ? null
          : ArrayText.format(
              list.grants().entrySet().stream()
                  .map(grant -> formatItem(grant.getKey(), grant.getValue(), ownerName))
                  .toList());
    }

    private static String formatItem(String granteeName, Set<Privilege> held, String ownerName) {
      return held.stream()
          .map(privilege -> String.valueOf(privilege.getAbbreviation()))
          .collect(
              Collectors.joining(
                  "", (granteeName.equals(Role.PUBLIC) ? "" : granteeName) + "=", "/" + ownerName));
    }
  }

  static SystemTable<Role> createRoles() {
    return new SystemTable<>(
        "system.roles",
        session -> List.copyOf(session.getAccessPolicy().getAccess().getRoles()),
        List.of(
            Column.ofBigint("oid", Role::id),
            Column.ofText("name", Role::name),
            Column.ofBoolean("superuser", Role::isAdministrator),
            Column.ofBoolean("can_login", Role::canLogin),
            Column.ofBigint("connection_limit", Role::connectionLimit),
            new Column<>(
                "valid_until",
                Type.TIMESTAMPTZ,
                role ->
                    role.validUntilMillis() == Long.MAX_VALUE
                        ? Value.NULL
                        : Value.of(TimeUnit.MILLISECONDS.toMicros(role.validUntilMillis()))),
            Column.ofText(
                "settings",
                role ->
                    role.settings().isEmpty()
                        ? null
                        : ArrayText.format(
                            role.settings().entrySet().stream()
                                .map(entry -> entry.getKey() + "=" + entry.getValue())
                                .toList())),
            Column.ofBoolean(
                "create_role", role -> role.attributes().contains(RoleAttribute.CREATEROLE)),
            Column.ofBoolean(
                "bypass_rls", role -> role.attributes().contains(RoleAttribute.BYPASSRLS)),
            Column.ofBoolean("ldap", role -> role.attributes().contains(RoleAttribute.LDAP)),
            Column.ofText(
                "admins",
                role ->
                    role.adminNames().isEmpty()
                        ? null
                        : ArrayText.format(List.copyOf(role.adminNames())))));
  }

  /** Each role is also an indirect member of itself. */
  static SystemTable<?> createMembers() {
    return SystemTable.<MemberRow>ofStream(
        "system.role_members",
        session -> {
          AccessControl access = session.getAccessPolicy().getAccess();
          return access.getRoles().stream()
              .flatMap(
                  role ->
                      access.listInheritedRoles(role).stream()
                          .map(
                              name ->
                                  new MemberRow(
                                      name,
                                      role,
                                      access.getRole(name).adminNames().contains(role.name()))));
        },
        List.of(
            Column.ofText("role_name", MemberRow::groupName),
            Column.ofText("member_name", row -> row.member().name()),
            Column.ofBoolean("direct", row -> row.member().groupNames().contains(row.groupName())),
            Column.ofBoolean("admin_option", MemberRow::hasAdminOption)));
  }

  static SystemTable<?> createPrivileges() {
    return SystemTable.<PrivilegeRow>ofStream(
        "system.privileges",
        session -> streamPrivileges(session.getAccessPolicy().snapshot()),
        List.of(
            Column.ofText("kind", row -> row.kind().name().toLowerCase(Locale.ROOT)),
            Column.ofText(
                "schema_name", row -> row.schemaName().isEmpty() ? null : row.schemaName()),
            Column.ofText("name", row -> row.name().isEmpty() ? null : row.name()),
            Column.ofText("grantee", PrivilegeRow::granteeName),
            Column.ofText("privilege", PrivilegeRow::privilege),
            Column.ofText("abbreviation", row -> row.privilege().getAbbreviation())));
  }

  /** Includes the privileges that owners have implicitly. */
  private static Stream<PrivilegeRow> streamPrivileges(Snapshot snapshot) {
    AccessControl access = snapshot.getAccess();
    List<Securable> objects = new ArrayList<>(List.of(Securable.DATABASE));
    snapshot.getSchemaNames().forEach(name -> objects.add(Securable.ofSchema(name)));
    snapshot.getViews().stream()
        .filter(view -> !view.isFunction())
        .forEach(view -> objects.add(Securable.ofView(view)));
    snapshot.getTables().stream()
        .map(TableState::getDefinition)
        .filter(table -> snapshot.getSchemaNames().contains(table.schemaName()))
        .forEach(table -> objects.add(Securable.ofTable(table.id())));
    new DomainIndex(snapshot).listDomains().forEach(domain -> objects.add(Securable.of(domain)));
    access.getStoredLists().keySet().stream()
        .filter(
            object ->
                object.kind() == Securable.Kind.FUTURE_RELATIONS
                    || object.kind() == Securable.Kind.LOCATION)
        .forEach(objects::add);
    return objects.stream().flatMap(object -> streamPrivileges(snapshot, object));
  }

  private static Stream<PrivilegeRow> streamPrivileges(Snapshot snapshot, Securable object) {
    TableState table =
        object.kind() == Securable.Kind.TABLE ? snapshot.findTable(object.tableId()) : null;
    String schemaName = table == null ? object.schemaName() : table.getDefinition().schemaName();
    String name =
        object.kind() == Securable.Kind.ERASE_DOMAIN
            ? EraseDomains.getDomainName(
                requireNonNull(snapshot.findTable(object.tableId())).getDefinition())
            : table == null ? object.name() : table.getDefinition().name();
    AccessList list = snapshot.getAccess().getList(object);
    if (object.kind() != Securable.Kind.FUTURE_RELATIONS) {
      list = list.withPrivileges(list.ownerName(), object.kind().listPrivileges(), true);
    }
    return list.grants().entrySet().stream()
        .flatMap(
            grant ->
                grant.getValue().stream()
                    .map(
                        privilege ->
                            new PrivilegeRow(
                                object.kind(), schemaName, name, grant.getKey(), privilege)));
  }

  static SystemTable<SessionMessages.Description> createSessions(SessionDirectory sessions) {
    return new SystemTable<>(
        "system.sessions",
        _ -> sessions.listAll(),
        List.of(
            Column.ofBigint("pid", SessionMessages.Description::processId),
            Column.ofText("user_name", SessionMessages.Description::userName),
            Column.ofText("coordinator", SessionMessages.Description::coordinator),
            Column.ofText("application_name", SessionMessages.Description::applicationName),
            Column.ofTimestamp("connected_at", SessionMessages.Description::startMillis),
            Column.ofText("state", SessionMessages.Description::state)));
  }
}
