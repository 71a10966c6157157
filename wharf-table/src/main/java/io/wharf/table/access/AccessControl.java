package io.wharf.table.access;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.RowSecurity;
import io.wharf.table.model.Securable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The roles, access lists, row policies and comments of a snapshot. Immutable and thread-safe.
 *
 * <p>Invariant: every owner, grantee and group is an existing role, and memberships have no cycle.
 * So a new role never inherits anything from a dropped one of the same name.
 */
public final class AccessControl {
  public static final AccessControl INITIAL =
      new AccessControl(
          TreePMap.singleton(Role.BUILT_IN.name(), Role.BUILT_IN)
              .plus(Role.MONITOR.name(), Role.MONITOR),
          TreePMap.empty(),
          Comments.EMPTY,
          TreePMap.empty());

  private final PMap<String, Role> rolesByName;

  /** Only the lists that differ from {@link AccessList#getDefault}. */
  private final TreePMap<Securable, AccessList> lists;

  private final Comments comments;

  /** By table id, for the tables that have ever had any. */
  private final PMap<Long, RowSecurity> rowSecurity;

  private AccessControl(
      PMap<String, Role> rolesByName,
      TreePMap<Securable, AccessList> lists,
      Comments comments,
      PMap<Long, RowSecurity> rowSecurity) {
    this.rowSecurity = rowSecurity;
    this.rolesByName = rolesByName;
    this.lists = lists;
    this.comments = comments;
  }

  /** Returns the state of a checkpoint, whose changes {@link #describeAsChanges} returned. */
  public static AccessControl restore(List<Change.AccessChange> changes) {
    AccessControl access = INITIAL;
    for (Change.AccessChange change : changes) {
      access =
          change instanceof Change.PutRole(Role role)
              ? new AccessControl(
                  access.rolesByName.plus(role.name(), role),
                  access.lists,
                  access.comments,
                  access.rowSecurity)
              : change instanceof Change.SetRowSecurity(long tableId, RowSecurity security)
                  ? access.withRowSecurity(access.rowSecurity.plus(tableId, security))
                  : access.apply(change, _ -> true);
    }
    return access;
  }

  /** Returns all that differs from {@link #INITIAL}. */
  public List<Change.AccessChange> describeAsChanges() {
    List<Change.AccessChange> changes = new ArrayList<>();
    getRoles().stream()
        .filter(role -> !role.equals(INITIAL.findRole(role.name())))
        .forEach(role -> changes.add(new Change.PutRole(role)));
    lists.forEach(
        (object, list) -> {
          changes.add(new Change.SetOwner(object, list.ownerName()));
          changes.addAll(AccessList.getDefault(object).describeGrants(object, false));
          changes.addAll(list.describeGrants(object, true));
        });
    changes.addAll(comments.describeAsChanges());
    rowSecurity.forEach(
        (tableId, security) -> changes.add(new Change.SetRowSecurity(tableId, security)));
    return changes;
  }

  public Collection<Role> getRoles() {
    return rolesByName.values();
  }

  /** Returns null if there is no such role. */
  public @Nullable Role findRole(String name) {
    return rolesByName.get(name);
  }

  public Role getRole(String name) {
    Role role = findRole(name);
    if (role == null) {
      throw WharfException.format(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return role;
  }

  public AccessList getList(Securable object) {
    AccessList list = lists.get(object);
    return list != null ? list : AccessList.getDefault(object);
  }

  /** Returns the lists of the objects that do not have the default owner and privileges. */
  public Map<Securable, AccessList> getStoredLists() {
    return lists;
  }

  /** Returns the name of {@code role}, and of each role that it is in, directly or not. */
  public Set<String> listInheritedRoles(Role role) {
    Set<String> names = new HashSet<>(Set.of(role.name()));
    Deque<String> pendingNames = new ArrayDeque<>(role.groupNames());
    while (!pendingNames.isEmpty()) {
      Role group = getRole(pendingNames.remove());
      if (names.add(group.name())) {
        pendingNames.addAll(group.groupNames());
      }
    }
    return names;
  }

  public boolean isOwner(Role role, Securable object) {
    return role.isAdministrator() || listInheritedRoles(role).contains(getList(object).ownerName());
  }

  public boolean hasPrivilege(Role role, Securable object, Privilege privilege) {
    if (role.isAdministrator()) {
      return true;
    }
    boolean isColumn = object.kind() == Securable.Kind.COLUMN;
    if (isColumn && hasPrivilege(role, Securable.ofTable(object.tableId()), privilege)) {
      return true;
    }
    AccessList list = getList(object);
    if (list.getPrivileges(Role.PUBLIC).contains(privilege)) {
      return true;
    }
    for (String name : listInheritedRoles(role)) {
      if ((!isColumn && name.equals(list.ownerName()))
          || list.getPrivileges(name).contains(privilege)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code role} may grant and revoke {@code target}. */
  public boolean hasAdminOption(Role role, Role target) {
    return role.isAdministrator()
        || (!target.isAdministrator()
            && !Collections.disjoint(target.adminNames(), listInheritedRoles(role)));
  }

  public RowSecurity getRowSecurity(long tableId) {
    return rowSecurity.getOrDefault(tableId, RowSecurity.INITIAL);
  }

  /** Returns the row security by table id, without that of tables that never had any. */
  public Map<Long, RowSecurity> getStoredRowSecurity() {
    return rowSecurity;
  }

  /**
   * Returns the policies of a table that apply to {@code role}, or null if it is exempt from all.
   */
  public @Nullable List<RowPolicy> findPolicies(Role role, long tableId) {
    RowSecurity security = getRowSecurity(tableId);
    if (!security.isEnabled()
        || role.isAdministrator()
        || role.attributes().contains(RoleAttribute.BYPASSRLS)
        || (!security.isForced() && isOwner(role, Securable.ofTable(tableId)))) {
      return null;
    }
    Set<String> roleNames = listInheritedRoles(role);
    return security.policies().stream()
        .filter(
            policy ->
                policy.roleNames().stream()
                    .anyMatch(name -> name.equals(Role.PUBLIC) || roleNames.contains(name)))
        .toList();
  }

  /**
   * Forgets the privileges on the columns that {@code next} lacks, or throws 2BP01 if a policy uses
   * one.
   */
  public AccessControl removeDroppedColumns(TableDefinition previous, TableDefinition next) {
    AccessControl access = this;
    for (Field field : previous.fields()) {
      if (next.hasField(field.id())) {
        continue;
      }
      for (RowPolicy policy : getRowSecurity(next.id()).policies()) {
        if (policy
            .streamConditions()
            .anyMatch(condition -> condition.fieldIds().contains(field.id()))) {
          throw WharfException.format(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop column \"%s\" of table \"%s\", because policy \"%s\" uses it",
              field.name(),
              previous.name(),
              policy.name());
        }
      }
      access = access.removeObject(Securable.ofColumn(next.id(), field.id()));
    }
    return access;
  }

  /** Returns the state after {@code change}, or throws its error. */
  public AccessControl apply(Change.AccessChange change, Predicate<Securable> objectExists) {
    return switch (change) {
      case Change.PutRole(Role role) -> putRole(role);
      case Change.SetComment comment -> {
        requireObject(comment.object(), objectExists);
        yield withComments(comments.apply(comment));
      }
      case Change.DropRole(String name) -> dropRole(getRole(name));
      case Change.SetRowSecurity(long tableId, RowSecurity next) -> {
        requireObject(Securable.ofTable(tableId), objectExists);
        yield putRowSecurity(tableId, next);
      }
      case Change.SetOwner(Securable object, String ownerName) -> {
        requireObject(object, objectExists);
        yield putList(object, new AccessList(getRole(ownerName).name(), getList(object).grants()));
      }
      case Change.Grant grant -> {
        requireObject(grant.object(), objectExists);
        AccessList list = getList(grant.object());
        for (String name : grant.granteeNames()) {
          list =
              list.withPrivileges(
                  name.equals(Role.PUBLIC) ? Role.PUBLIC : getRole(name).name(),
                  grant.privileges(),
                  grant.isGranted());
        }
        yield putList(grant.object(), list);
      }
    };
  }

  /**
   * Forgets a dropped object. A schema takes its default privileges with it, and a table its
   * policies and column privileges.
   */
  public AccessControl removeObject(Securable object) {
    AccessControl withoutLists =
        object.kind() == Securable.Kind.SCHEMA
            ? removeLists(other -> other.schemaName().equals(object.schemaName()))
            : putList(object, AccessList.getDefault(object));
    if (object.kind() == Securable.Kind.TABLE) {
      // A column's name is a number, and ':' follows the digits.
      Set<Securable> columns =
          lists
              .subMap(
                  new Securable(Securable.Kind.COLUMN, object.tableId(), "", ""),
                  new Securable(Securable.Kind.COLUMN, object.tableId(), "", ":"))
              .keySet();
      withoutLists =
          new AccessControl(
              rolesByName,
              withoutLists.lists.minusAll(columns).minus(Securable.ofDomain(object.tableId())),
              comments,
              rowSecurity.minus(object.tableId()));
    }
    return withoutLists.withComments(comments.removeObject(object));
  }

  public AccessControl renameObject(Securable previous, Securable object) {
    return removeObject(previous)
        .putList(object, getList(previous))
        .withComments(
            comments.removeObject(previous).putTexts(object, comments.getTexts(previous)));
  }

  /** Returns the comments of {@code object}, by {@link Change.SetComment#columnKey}. */
  public Map<String, String> getComments(Securable object) {
    return comments.getTexts(object);
  }

  private AccessControl withComments(Comments newComments) {
    return new AccessControl(rolesByName, lists, newComments, rowSecurity);
  }

  private AccessControl withRowSecurity(PMap<Long, RowSecurity> newRowSecurity) {
    return new AccessControl(rolesByName, lists, comments, newRowSecurity);
  }

  private AccessControl putRowSecurity(long tableId, RowSecurity next) {
    if (next.version() != getRowSecurity(tableId).version() + 1) {
      throw new WharfException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: the row policies of a table were changed concurrently");
    }
    next.policies().stream()
        .flatMap(policy -> policy.roleNames().stream())
        .filter(name -> !name.equals(Role.PUBLIC))
        .forEach(this::getRole);
    return withRowSecurity(rowSecurity.plus(tableId, next));
  }

  private AccessControl putRole(Role role) {
    Role previous = findRole(role.name());
    if (role.version() == 0 && previous != null) {
      throw WharfException.format(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists", role.name());
    }
    if (role.version() > 0
        && (previous == null
            || previous.id() != role.id()
            || previous.version() + 1 != role.version())) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: role \"%s\" was altered or dropped concurrently",
          role.name());
    }
    if ((role.name().equals(Role.MONITOR.name())
            && !(previous != null && role.equals(previous.withAdminNames(role.adminNames()))))
        || (role.isBuiltIn() && !(role.isAdministrator() && role.canLogin()))) {
      throw createBuiltInError(role);
    }
    role.adminNames().forEach(this::getRole);
    for (String groupName : role.groupNames()) {
      if (listInheritedRoles(getRole(groupName)).contains(role.name())) {
        throw WharfException.format(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"%s\" is a member of role \"%s\"",
            groupName,
            role.name());
      }
    }
    return new AccessControl(rolesByName.plus(role.name(), role), lists, comments, rowSecurity);
  }

  private AccessControl dropRole(Role role) {
    if (INITIAL.findRole(role.name()) != null) {
      throw createBuiltInError(role);
    }
    String name = role.name();
    if (lists.values().stream()
            .anyMatch(list -> list.ownerName().equals(name) || list.grants().containsKey(name))
        || rowSecurity.values().stream().anyMatch(security -> security.namesRole(name))) {
      throw WharfException.format(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because it owns objects, or has privileges or policies: see"
              + " system.privileges, or run REASSIGN OWNED and then DROP OWNED",
          name);
    }
    PMap<String, Role> remainingRoles = rolesByName.minus(name);
    for (Role member : getRoles()) {
      Role changed =
          member.groupNames().contains(name) ? member.withMembership(name, false) : member;
      changed = member.adminNames().contains(name) ? changed.withAdmin(name, false) : changed;
      if (!changed.equals(member) && !member.name().equals(name)) {
        remainingRoles = remainingRoles.plus(member.name(), changed);
      }
    }
    return new AccessControl(remainingRoles, lists, comments, rowSecurity)
        .removeLists(
            object ->
                object.kind() == Securable.Kind.FUTURE_RELATIONS && object.name().equals(name));
  }

  @SuppressWarnings("ReferenceEquality") // A comparison of the grants would visit each of them.
  private AccessControl putList(Securable object, AccessList list) {
    AccessList previous = getList(object);
    if (list.grants() == previous.grants() && list.ownerName().equals(previous.ownerName())) {
      return this;
    }
    return new AccessControl(
        rolesByName,
        list.equals(AccessList.getDefault(object)) ? lists.minus(object) : lists.plus(object, list),
        comments,
        rowSecurity);
  }

  private AccessControl removeLists(Predicate<Securable> filter) {
    return new AccessControl(
        rolesByName,
        lists.minusAll(lists.keySet().stream().filter(filter).toList()),
        comments,
        rowSecurity);
  }

  private static void requireObject(Securable object, Predicate<Securable> objectExists) {
    if (!objectExists.test(object)) {
      throw new WharfException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: an object whose owner, privileges or comments change was dropped concurrently");
    }
  }

  private static WharfException createBuiltInError(Role role) {
    return WharfException.format(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "role \"%s\" is built in, so it cannot be dropped or given other attributes",
        role.name());
  }
}
