package io.wharf.coordinator.access;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.binder.AccessPolicy;
import io.wharf.sql.binder.BuiltinCatalog;
import io.wharf.sql.binder.Catalog;
import io.wharf.storage.ExternalFiles;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.access.AccessControl;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.model.Change;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one role may do.
 *
 * <p>Invariant: {@code snapshot} is the newest one, with the transaction's own changes to the
 * catalog. So neither a pinned snapshot nor time travel brings a revoked privilege back.
 *
 * @param temporarySchemaName the session's schema, whose objects have no access list
 * @param checkListener gets each requirement that the role has met, to be validated at COMMIT
 * @param droppedTables null unless the statement reads an older snapshot than {@code snapshot}
 */
public record Authorizer(
    Role role,
    Snapshot snapshot,
    String temporarySchemaName,
    TemporaryOwners temporaryOwners,
    Consumer<CatalogRead> checkListener,
    @Nullable DroppedTableAccess droppedTables)
    implements AccessPolicy {
  /** Returns the privileges of {@code roleName} outside a statement, or throws 42704. */
  public static Authorizer of(String roleName, Snapshot snapshot) {
    return new Authorizer(
        snapshot.getAccess().getRole(roleName),
        snapshot,
        TableDefinition.TEMPORARY_SCHEMA_PREFIX,
        new TemporaryOwners(roleName),
        _ -> {},
        null);
  }

  @Override
  public void requirePrivilege(TableDefinition table, Privilege privilege) {
    requireGrant(table, privilege, null);
    // As in PostgreSQL, policies do not concern TRUNCATE.
    if (privilege != Privilege.TRUNCATE
        && privilege != Privilege.MAINTAIN
        && findRowPolicies(table) != null) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for table %s: the statement needs %s on all rows, and row policies apply to role \"%s\"",
          table.name(),
          privilege,
          role.name());
    }
  }

  @Override
  public void requireGrant(TableDefinition table, Privilege privilege, @Nullable Field column) {
    if (isDropped(table)) {
      if (!hasGrant(table, privilege, column)) {
        throw DroppedTableAccess.createConflict(table);
      }
    } else if (!ownsTemporaryTable(table)) {
      requireOnSchema(table.schemaName(), Privilege.USAGE);
      require(
          identifyColumn(table, column),
          privilege,
          (column == null ? "" : "column " + column.name() + " of ") + "table " + table.name());
    }
  }

  @Override
  public boolean hasGrant(TableDefinition table, Privilege privilege, @Nullable Field column) {
    if (isDropped(table)) {
      return requireNonNull(droppedTables).hasGrant(role, table, privilege, column);
    }
    return ownsTemporaryTable(table)
        || (getAccess().hasPrivilege(role, Securable.ofSchema(table.schemaName()), Privilege.USAGE)
            && getAccess().hasPrivilege(role, identifyColumn(table, column), privilege));
  }

  @Override
  public @Nullable List<RowPolicy> findRowPolicies(TableDefinition table) {
    if (!role.isBuiltIn()) {
      checkListener.accept(CatalogRead.RowPolicies.of(role, table.id(), snapshot));
    }
    return getAccess().findPolicies(role, table.id());
  }

  /** Returns whether the role needs privileges on a table that only the pinned snapshot has. */
  private boolean isDropped(TableDefinition table) {
    return droppedTables != null
        && !role.isAdministrator()
        && !table.schemaName().equals(temporarySchemaName)
        && droppedTables.isDropped(table);
  }

  /** A dropped table has no owner. */
  private void requireNotDropped(TableDefinition table) {
    if (isDropped(table)) {
      throw DroppedTableAccess.createConflict(table);
    }
  }

  static Securable identifyColumn(TableDefinition table, @Nullable Field column) {
    return column == null
        ? Securable.ofTable(table.id())
        : Securable.ofColumn(table.id(), column.id());
  }

  @Override
  public AccessPolicy enterView(ViewDefinition view) {
    if (BuiltinCatalog.getRelations().containsKey(view.schemaName()) || isTemporary(view)) {
      return this;
    }
    requireOnSchema(view.schemaName(), Privilege.USAGE);
    Securable object = identifyView(view);
    require(object, Privilege.SELECT, "view " + view.name());
    return new Authorizer(
        getOwner(object),
        snapshot,
        temporarySchemaName,
        temporaryOwners,
        checkListener,
        droppedTables);
  }

  /**
   * Requires the ownership of {@code storedView}, and returns the privileges of its owner, which do
   * not cover this session's temporary tables.
   */
  public Authorizer enterStoredView(TableDefinition storedView) {
    requireOwner(storedView);
    return new Authorizer(
        getOwner(Securable.ofTable(storedView.id())),
        snapshot,
        TableDefinition.TEMPORARY_SCHEMA_PREFIX,
        temporaryOwners,
        checkListener,
        droppedTables);
  }

  private Role getOwner(Securable object) {
    return getAccess().getRole(getAccess().getList(object).ownerName());
  }

  private Role getOwner(Catalog.Relation relation) {
    if (relation instanceof Catalog.Table table) {
      requireNotDropped(table.definition());
    }
    return getOwner(identifyRelation(relation));
  }

  @Override
  public long getOwnerId(Catalog.Relation relation) {
    return getOwner(relation).id();
  }

  @Override
  public void requireOwnerOfBoth(Catalog.Relation source, TableDefinition table) {
    Role owner = getOwner(source);
    if (!getAccess().isOwner(owner, Securable.ofTable(table.id()))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "it reads a relation of role \"%s\", which owned none of its relations when it was written: to accept that relation, repeat the condition in ALTER POLICY",
          owner.name());
    }
  }

  private static Securable identifyRelation(Catalog.Relation relation) {
    return relation instanceof Catalog.View(ViewDefinition view)
        ? Securable.ofView(view)
        : Securable.ofTable(((Catalog.Table) relation).definition().id());
  }

  @Override
  public void recordAccessLookup(
      @Nullable String roleName,
      boolean includesPrivileges,
      @Nullable List<Catalog.Relation> relations) {
    checkListener.accept(
        CatalogRead.RoleAccess.of(
            roleName,
            includesPrivileges,
            relations == null
                ? null
                : relations.stream().map(Authorizer::identifyRelation).toList(),
            snapshot));
  }

  @Override
  public boolean canSelect(TableDefinition table) {
    return hasPrivilege(table, Privilege.SELECT)
        && getAccess().findPolicies(role, table.id()) == null;
  }

  /** Returns false unless all {@code tableIds} exist, and {@link #canSelect} holds for each. */
  public boolean canSelectAll(List<Long> tableIds) {
    return tableIds.stream()
        .map(snapshot::findTable)
        .allMatch(table -> table != null && canSelect(table.getDefinition()));
  }

  @Override
  public boolean canMonitor() {
    return canActAs(Role.MONITOR.name());
  }

  /** Returns whether the role may see the statistics of the table that has this name. */
  public boolean canMonitor(String schemaName, String tableName) {
    TableState table = snapshot.findTable(schemaName, tableName);
    return canMonitor() || (table != null && canSelect(table.getDefinition()));
  }

  public boolean canAuditErasures(TableDefinition table) {
    return canSelect(table) || hasPrivilege(table, Privilege.ERASE);
  }

  /** Returns whether the role may see {@code key}: its own, or any if it may monitor. */
  public boolean canSeeKey(IdempotencyKey key, String loginName) {
    Role login = getAccess().findRole(loginName);
    return canMonitor() || (login != null && key.isOwnedBy(login));
  }

  /** Returns false if {@code change} is to a table whose statistics the role may not see. */
  public boolean canSee(Change change) {
    if (canMonitor()
        || !(change instanceof Change.TableChange tableChange)
        || tableChange.tableId() == HistoryTables.AUDIT_LOG.id()) {
      return true;
    }
    TableState table = snapshot.findTable(tableChange.tableId());
    return table != null && canSelect(table.getDefinition());
  }

  /** Returns whether the role may create a permanent table, or change the rows of one. */
  public boolean canWritePermanentTables() {
    return getAccess().hasPrivilege(role, Securable.DATABASE, Privilege.CREATE)
        || getAccess().getStoredLists().keySet().stream()
            .anyMatch(
                object ->
                    object.kind() == Securable.Kind.COLUMN
                        && (getAccess().hasPrivilege(role, object, Privilege.INSERT)
                            || getAccess().hasPrivilege(role, object, Privilege.UPDATE)))
        || snapshot.getSchemaNames().stream()
            .filter(name -> !TableDefinition.isTemporarySchema(name))
            .anyMatch(
                name -> getAccess().hasPrivilege(role, Securable.ofSchema(name), Privilege.CREATE))
        || snapshot.getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> !TableDefinition.isTemporarySchema(table.schemaName()))
            .anyMatch(
                table ->
                    Stream.of(
                            Privilege.INSERT,
                            Privilege.UPDATE,
                            Privilege.DELETE,
                            Privilege.TRUNCATE,
                            Privilege.ERASE)
                        .anyMatch(privilege -> hasPrivilege(table, privilege)));
  }

  private boolean hasPrivilege(TableDefinition table, Privilege privilege) {
    return hasGrant(table, privilege, null);
  }

  /** Throws unless the role is an administrator, as it must be to {@code action}. */
  public void requireAdministrator(String action) {
    if (!checkRequirement(new CatalogRead.Membership(role.name(), role.id(), null))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only a superuser may %s", action);
    }
  }

  /**
   * Throws unless the role has {@code attribute} and the admin option on {@code target}, as it must
   * to {@code action}. Each is needed unless it is null.
   */
  void requireAuthority(@Nullable RoleAttribute attribute, @Nullable Role target, String action) {
    if (target != null && target.isAdministrator()) {
      requireAdministrator(action + ", which is a superuser");
    }
    if (!checkRequirement(
        new CatalogRead.RoleAuthority(
            role.name(), role.id(), attribute, target == null ? null : target.name()))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to %s: role \"%s\" needs %s",
          action,
          role.name(),
          Stream.of(attribute, target == null ? null : "the ADMIN OPTION on it")
              .filter(Objects::nonNull)
              .map(String::valueOf)
              .collect(Collectors.joining(" and ")));
    }
  }

  /** Returns whether the role is an administrator, is {@code roleName} or is in it. */
  public boolean canActAs(String roleName) {
    return role.isAdministrator() || getAccess().listInheritedRoles(role).contains(roleName);
  }

  public AccessControl getAccess() {
    return snapshot.getAccess();
  }

  /** Returns the role that a statement names, or throws 42704. */
  public Role resolveRole(String name) {
    return getAccess().getRole(name.equals(AccessCommand.CURRENT_USER) ? role.name() : name);
  }

  public void requireMembership(Role group) {
    if (!checkRequirement(new CatalogRead.Membership(role.name(), role.id(), group.name()))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be a member of role \"%s\"", group.name());
    }
  }

  void requireOwner(TableDefinition table) {
    requireNotDropped(table);
    if (!ownsTemporaryTable(table)) {
      requireOnSchema(table.schemaName(), Privilege.USAGE);
      requireOwner(Securable.ofTable(table.id()), "table " + table.name());
    }
  }

  @Override
  public void requireOwner(ViewDefinition view) {
    if (!isTemporary(view)) {
      requireOnSchema(view.schemaName(), Privilege.USAGE);
      requireOwner(identifyView(view), (view.isFunction() ? "function " : "view ") + view.name());
    }
  }

  void requireDomainOwner(TableDefinition domain) {
    requireOwner(Securable.of(domain), "erase domain " + EraseDomains.getDomainName(domain));
  }

  void requireOnDomain(TableDefinition domain, Privilege privilege) {
    require(Securable.of(domain), privilege, "erase domain " + EraseDomains.getDomainName(domain));
  }

  /** Throws unless the role may make {@code table} a member, if it is one and was none before. */
  void requireJoinPrivilege(TableDefinition table) {
    TableState previous = snapshot.findTable(table.id());
    if (!EraseDomains.isMember(table)
        || (previous != null && EraseDomains.isMember(previous.getDefinition()))) {
      return;
    }
    if (previous != null) {
      requireOwner(table);
    }
    require(
        Securable.ofDomain(EraseDomains.getDomainId(table)),
        Privilege.USAGE,
        "erase domain %s, which table %s would join%s"
            .formatted(
                EraseDomains.getDomainName(table),
                table.name(),
                EraseDomains.isCopy(table) ? " unless it sets erase_domain = ''" : ""));
  }

  void requireOwner(Securable object, String description) {
    if (!checkRequirement(new CatalogRead.Permission(role.name(), role.id(), object, null))) {
      throw new WharfException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + description);
    }
  }

  void requireCreate(String schemaName) {
    if (schemaName.equals(temporarySchemaName)) {
      requireOnDatabase(Privilege.TEMPORARY);
    } else {
      requireOnSchema(schemaName, Privilege.CREATE);
    }
  }

  /**
   * Returns the longest granted prefix of {@code location}, or null for an administrator, who needs
   * none. Throws 42501 if there is none.
   */
  @Nullable String requireOnLocation(String location, Privilege privilege) {
    if (role.isAdministrator()) {
      requireAdministrator("name any location");
      return null;
    }
    Securable granted =
        getAccess().getStoredLists().keySet().stream()
            .filter(
                object ->
                    object.kind() == Securable.Kind.LOCATION
                        && ExternalFiles.removeFileScheme(location).startsWith(object.name())
                        && getAccess().hasPrivilege(role, object, privilege))
            .max(Comparator.comparingInt(object -> object.name().length()))
            .orElseThrow(
                () ->
                    WharfException.format(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied for \"%s\": role \"%s\" lacks %s on a LOCATION that contains it (STDIN, STDOUT and psql's \\copy need none)",
                        location,
                        role.name(),
                        privilege));
    require(granted, privilege, "location " + granted.name());
    return granted.name();
  }

  @Override
  public void requireSchemaUsage(String schemaName) {
    requireOnSchema(schemaName, Privilege.USAGE);
  }

  public boolean canConnect() {
    return getAccess().hasPrivilege(role, Securable.DATABASE, Privilege.CONNECT);
  }

  public void requireOnDatabase(Privilege privilege) {
    require(Securable.DATABASE, privilege, "database wharf");
  }

  private void requireOnSchema(String schemaName, Privilege privilege) {
    if (!schemaName.equals(temporarySchemaName)) {
      require(Securable.ofSchema(schemaName), privilege, "schema " + schemaName);
    }
  }

  private void require(Securable object, Privilege privilege, String description) {
    if (!checkRequirement(new CatalogRead.Permission(role.name(), role.id(), object, privilege))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: role \"%s\" lacks %s",
          description,
          role.name(),
          privilege);
    }
  }

  /** The built-in role meets every requirement in every snapshot. */
  private boolean checkRequirement(CatalogRead requirement) {
    boolean isMet = role.isAdministrator() || requirement.holdsIn(snapshot);
    if (isMet && !role.isBuiltIn()) {
      checkListener.accept(requirement);
    }
    return isMet;
  }

  /** Privileges follow a view's name, so they must not be applied to an older definition. */
  private Securable identifyView(ViewDefinition view) {
    if (!role.isAdministrator()
        && !view.equals(snapshot.findView(view.schemaName(), view.name()))) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: view \"%s\" was replaced or dropped concurrently",
          view.name());
    }
    return Securable.ofView(view);
  }

  private boolean ownsTemporaryTable(TableDefinition table) {
    return table.schemaName().equals(temporarySchemaName)
        && canActAs(temporaryOwners.getOwnerName(table.id()));
  }

  private boolean isTemporary(ViewDefinition view) {
    return view.schemaName().equals(temporarySchemaName);
  }
}
