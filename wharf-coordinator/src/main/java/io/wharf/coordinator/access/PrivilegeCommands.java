package io.wharf.coordinator.access;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.binder.Catalog;
import io.wharf.table.TableState;
import io.wharf.table.access.AccessList;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.DefinitionLimit;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Authorizes the statements on owners and privileges, and returns their changes. */
public record PrivilegeCommands(Authorizer user) {
  /** Returns {@code changes}, with the owner and default privileges of each new relation. */
  public List<Change> addOwnership(List<Change> changes) {
    List<Change> completed = new ArrayList<>(changes);
    for (Change change : changes) {
      if (change instanceof Change.CreateTable(TableDefinition table)
          && EraseDomains.isDomain(table)) {
        completed.add(new Change.SetOwner(Securable.of(table), user.role().name()));
      } else if (change instanceof Change.CreateTable(TableDefinition table)) {
        completed.addAll(planNewRelation(Securable.ofTable(table.id()), table.schemaName()));
      } else if (change instanceof Change.CreateView(ViewDefinition view)) {
        planNewRelation(Securable.ofView(view), view.schemaName()).stream()
            .filter(planned -> !view.isFunction() || planned instanceof Change.SetOwner)
            .forEach(completed::add);
      }
    }
    return completed;
  }

  /** {@code ownerName} is null without AUTHORIZATION. */
  public List<Change> planCreateSchema(String name, @Nullable String ownerName) {
    Role owner = ownerName == null ? user.role() : user.resolveRole(ownerName);
    user.requireMembership(owner);
    return List.of(
        new Change.CreateSchema(name), new Change.SetOwner(Securable.ofSchema(name), owner.name()));
  }

  public List<Change> planGrant(
      AccessCommand.GrantPrivileges command, List<Catalog.Relation> relations) {
    List<String> granteeNames =
        command.granteeNames().stream()
            .map(name -> name.equals(Role.PUBLIC) ? name : user.resolveRole(name).name())
            .distinct()
            .toList();
    List<Change> changes = new ArrayList<>();
    BiConsumer<Securable, Set<Privilege>> planner =
        (object, privileges) -> {
          DefinitionLimit.requireChangeCount(changes.size() + 1L);
          changes.add(new Change.Grant(object, granteeNames, privileges, command.isGranted()));
        };
    for (Securable object : new LinkedHashSet<>(listOwnedObjects(command.target(), relations))) {
      if (command.privileges() != null) {
        Set<Privilege> privileges = resolvePrivileges(command.privileges(), object);
        planner.accept(object, privileges);
        if (!command.isGranted() && object.kind() == Securable.Kind.TABLE) {
          // As in PostgreSQL, a revocation on a table covers its columns.
          getTable(object).fields().stream()
              .map(field -> Securable.ofColumn(object.tableId(), field.id()))
              .filter(user.getAccess().getStoredLists()::containsKey)
              .forEach(column -> planner.accept(column, privileges));
        }
      }
      for (AccessCommand.ColumnPrivileges item : command.columnPrivileges()) {
        for (String columnName : item.columnNames()) {
          Securable column = identifyColumn(object, columnName);
          planner.accept(column, resolvePrivileges(item.privileges(), column));
        }
      }
    }
    return changes;
  }

  /** {@code named} is empty for ALL. */
  private static Set<Privilege> resolvePrivileges(Set<Privilege> named, Securable object) {
    Set<Privilege> applicable = object.kind().listPrivileges();
    for (Privilege privilege : named) {
      if (!applicable.contains(privilege)) {
        throw WharfException.format(
            SqlState.INVALID_GRANT_OPERATION,
            "invalid privilege type %s for %s",
            privilege,
            object.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '));
      }
    }
    return named.isEmpty() ? applicable : named;
  }

  private Securable identifyColumn(Securable object, String columnName) {
    if (object.kind() != Securable.Kind.TABLE) {
      throw new WharfException(
          object.kind() == Securable.Kind.VIEW
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.INVALID_GRANT_OPERATION,
          "only the columns of a table can have privileges");
    }
    TableDefinition table = getTable(object);
    return Securable.ofColumn(table.id(), table.resolveField(columnName).id());
  }

  private TableDefinition getTable(Securable object) {
    TableState table = user.snapshot().findTable(object.tableId());
    if (table == null) {
      throw new WharfException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: the table was dropped concurrently");
    }
    return table.getDefinition();
  }

  /** A view runs with its owner's privileges, so nobody may give one to a role they are not in. */
  public List<Change> planSetOwner(
      AccessCommand.SetOwner command, List<Catalog.Relation> relations) {
    Role owner = user.resolveRole(command.ownerName());
    List<Securable> objects = listOwnedObjects(command.target(), relations);
    user.requireMembership(owner);
    return objects.stream().flatMap(object -> planTransfer(object, owner)).toList();
  }

  public List<Change> planReassign(AccessCommand.ReassignOwned command) {
    Role owner = user.resolveRole(command.ownerName());
    user.requireMembership(owner);
    List<String> names = resolveFormerOwners(command.names());
    return Stream.concat(
            user.getAccess().getStoredLists().entrySet().stream()
                .filter(entry -> names.contains(entry.getValue().ownerName()))
                .flatMap(entry -> planTransfer(entry.getKey(), owner)),
            planSourceOwners(names, owner))
        .toList();
  }

  /**
   * Lets the policies that read the relations of {@code formerNames} read those of {@code owner}.
   */
  private Stream<Change> planSourceOwners(List<String> formerNames, Role owner) {
    List<Long> formerIds = formerNames.stream().map(name -> user.resolveRole(name).id()).toList();
    return user.getAccess().getStoredRowSecurity().entrySet().stream()
        .mapMulti(
            (entry, changes) -> {
              List<RowPolicy> policies =
                  entry.getValue().policies().stream()
                      .map(policy -> policy.replaceSourceOwners(formerIds, owner.id()))
                      .toList();
              if (!policies.equals(entry.getValue().policies())) {
                changes.accept(
                    new Change.SetRowSecurity(
                        entry.getKey(), entry.getValue().withPolicies(policies)));
              }
            });
  }

  /** As in PostgreSQL, the former owner keeps nothing that was granted to it on the object. */
  private Stream<Change> planTransfer(Securable object, Role owner) {
    String formerName = user.getAccess().getList(object).ownerName();
    Stream<Securable> columns =
        object.kind() != Securable.Kind.TABLE
            ? Stream.empty()
            : getTable(object).fields().stream()
                .map(field -> Securable.ofColumn(object.tableId(), field.id()));
    List<Change> changes = new ArrayList<>(List.of(new Change.SetOwner(object, owner.name())));
    for (Securable part : Stream.concat(Stream.of(object), columns).toList()) {
      Set<Privilege> held = user.getAccess().getList(part).getPrivileges(formerName);
      if (!held.isEmpty() && !formerName.equals(owner.name())) {
        changes.add(new Change.Grant(part, List.of(formerName), held, false));
      }
    }
    return changes.stream();
  }

  /** Revokes the roles' privileges, and drops their views, tables and schemas, in that order. */
  public List<Change> planDropOwned(AccessCommand.DropOwned command) {
    user.requireAdministrator("run DROP OWNED");
    List<String> names = resolveFormerOwners(command.names());
    List<Change> revocations = PolicyCommands.planRoleRemoval(names, user.getAccess());
    List<Change> drops = new ArrayList<>();
    user.getAccess()
        .getStoredLists()
        .forEach(
            (object, list) -> {
              List<String> granteeNames =
                  names.stream().filter(list.grants()::containsKey).toList();
              if (!granteeNames.isEmpty()) {
                Set<Privilege> held = EnumSet.noneOf(Privilege.class);
                granteeNames.forEach(name -> held.addAll(list.getPrivileges(name)));
                revocations.add(new Change.Grant(object, granteeNames, held, false));
              }
              if (names.contains(list.ownerName())) {
                drops.add(describeDrop(object));
              }
            });
    return Stream.concat(revocations.stream(), drops.reversed().stream()).toList();
  }

  private static Change describeDrop(Securable object) {
    return switch (object.kind()) {
      case SCHEMA -> new Change.DropSchema(object.schemaName());
      case TABLE, ERASE_DOMAIN -> new Change.DropTable(object.tableId());
      case VIEW -> new Change.DropView(object.schemaName(), object.name());
      case DATABASE, COLUMN, FUTURE_RELATIONS, LOCATION ->
          throw new IllegalArgumentException(object + " always belongs to the built-in role");
    };
  }

  private List<String> resolveFormerOwners(List<String> names) {
    List<Role> roles = names.stream().map(user::resolveRole).toList();
    roles.forEach(user::requireMembership);
    if (roles.stream().anyMatch(Role::isBuiltIn)) {
      throw WharfException.format(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot reassign or drop all objects of the built-in role \"%s\"",
          Role.BUILT_IN.name());
    }
    return roles.stream().map(Role::name).toList();
  }

  /** A temporary table needs no list: only its session can name it. */
  private List<Change> planNewRelation(Securable object, String schemaName) {
    List<Change> changes = new ArrayList<>();
    if (TableDefinition.isTemporarySchema(schemaName)) {
      if (object.kind() == Securable.Kind.TABLE) {
        user.temporaryOwners().recordOwner(object.tableId(), user.role().name());
      }
      return changes;
    }
    String creatorName = user.role().name();
    if (!user.role().isBuiltIn()) {
      changes.add(new Change.SetOwner(object, creatorName));
    }
    for (String scope : List.of("", schemaName)) {
      Securable defaults = Securable.ofFutureRelations(scope, creatorName);
      AccessList list = user.getAccess().getList(defaults);
      changes.addAll(list.describeGrants(object, true));
      list.grants()
          .forEach(
              (name, privileges) -> {
                for (Privilege privilege : privileges) {
                  user.checkListener()
                      .accept(new CatalogRead.DefaultGrant(defaults, name, privilege));
                }
              });
    }
    return changes;
  }

  /** Returns the objects of {@code target}, or throws unless the user owns them all. */
  private List<Securable> listOwnedObjects(
      AccessCommand.Target target, List<Catalog.Relation> relations) {
    return switch (target) {
      case AccessCommand.Relations _ -> relations.stream().map(this::identifyOwned).toList();
      case AccessCommand.AllRelations(List<String> schemaNames) ->
          listRelations(schemaNames).map(this::identifyOwned).toList();
      case AccessCommand.Schemas(List<String> names) -> {
        names.forEach(name -> user.requireOwner(Securable.ofSchema(name), "schema " + name));
        yield names.stream().map(Securable::ofSchema).toList();
      }
      case AccessCommand.EraseDomain _ -> {
        TableDefinition domain = ((Catalog.Table) relations.getFirst()).definition();
        user.requireDomainOwner(domain);
        yield List.of(Securable.of(domain));
      }
      case AccessCommand.Location(String prefix) -> {
        user.requireAdministrator("grant or revoke privileges on a location");
        yield List.of(LocationGuard.identifyPrefix(prefix, user.getAccess()));
      }
      case AccessCommand.Database(String name) -> {
        user.requireOwner(Securable.DATABASE, "database " + name);
        yield List.of(Securable.DATABASE);
      }
      case AccessCommand.FutureRelations(List<String> creatorNames, List<String> schemaNames) -> {
        DefinitionLimit.requireChangeCount((long) creatorNames.size() * schemaNames.size());
        List<Securable> objects = new ArrayList<>();
        for (String creatorName : creatorNames) {
          Role creator = user.resolveRole(creatorName);
          user.requireMembership(creator);
          for (String schemaName : schemaNames.isEmpty() ? List.of("") : schemaNames) {
            objects.add(Securable.ofFutureRelations(schemaName, creator.name()));
          }
        }
        yield objects;
      }
    };
  }

  private Stream<Catalog.Relation> listRelations(List<String> schemaNames) {
    return Stream.concat(
        user.snapshot().getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> schemaNames.contains(table.schemaName()))
            .filter(table -> TableKind.of(table) == TableKind.USER)
            .map(Catalog.Table::new),
        user.snapshot().getViews().stream()
            .filter(view -> schemaNames.contains(view.schemaName()) && !view.isFunction())
            .map(Catalog.View::new));
  }

  private Securable identifyOwned(Catalog.Relation relation) {
    if (relation instanceof Catalog.View(ViewDefinition view)) {
      requirePermanent(view.schemaName(), view.name());
      user.requireOwner(view);
      return Securable.ofView(view);
    }
    TableDefinition table = ((Catalog.Table) relation).definition();
    requirePermanent(table.schemaName(), table.name());
    user.requireOwner(table);
    return Securable.ofTable(table.id());
  }

  static void requirePermanent(String schemaName, String name) {
    if (TableDefinition.isTemporarySchema(schemaName)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "temporary relation \"%s\" is private to its session, and has no privileges",
          name);
    }
  }
}
