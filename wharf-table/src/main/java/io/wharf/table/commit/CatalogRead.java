package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableIndex;
import io.wharf.schema.TableKind;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.AdoptionRule;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.PackedDigests;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fact about committed names, privileges or erasures that a statement was bound from.
 *
 * <p>Invariant: it holds in each snapshot that the transaction moves to, and in the state that its
 * commit follows. Those never include the transaction's own changes.
 */
public sealed interface CatalogRead {
  boolean holdsIn(Snapshot snapshot);

  /** Returns what has happened if the fact no longer holds. */
  String describeViolation();

  /**
   * Throws 40001 unless all {@code reads} hold in {@code snapshot}, and with them the decisions of
   * ADD FILES. If one of {@code changes} creates a name that is now in use, its more specific error
   * is thrown instead.
   */
  static void requireAll(Collection<CatalogRead> reads, List<Change> changes, Snapshot snapshot) {
    for (CatalogRead read : reads) {
      if (!read.holdsIn(snapshot)) {
        requireUnusedNames(changes, snapshot);
        throw WharfException.format(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: %s concurrently",
            read.describeViolation());
      }
    }
    AdoptionRule.requireSameDecisions(snapshot, changes);
  }

  private static void requireUnusedNames(List<Change> changes, Snapshot snapshot) {
    try {
      Snapshot _ = snapshot.overlay(changes);
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.DUPLICATE_TABLE
          || e.getSqlState() == SqlState.DUPLICATE_SCHEMA) {
        throw e;
      }
    }
  }

  /**
   * What a name refers to.
   *
   * @param identity a table's id and schema version, a view's digest, or empty if there is neither
   */
  record Relation(String schemaName, String name, String identity) implements CatalogRead {
    public static Relation of(String schemaName, String name, Snapshot snapshot) {
      TableState table = snapshot.findTable(schemaName, name);
      if (table != null) {
        return new Relation(
            schemaName,
            name,
            table.getDefinition().id() + ":" + table.getDefinition().schemaVersion());
      }
      ViewDefinition view = snapshot.findView(schemaName, name);
      return new Relation(
          schemaName, name, view == null ? "" : DigestBuilder.computeDigest(view.toString()));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(schemaName, name, snapshot));
    }

    @Override
    public String describeViolation() {
      return "relation \"%s.%s\" was created, altered or dropped".formatted(schemaName, name);
    }
  }

  /** All permanent schemas, tables and views, which a query of the catalog lists. */
  record Definitions(String digest) implements CatalogRead {
    public static Definitions of(Snapshot snapshot) {
      Stream<String> tables =
          snapshot.getTables().stream()
              .map(TableState::getDefinition)
              .filter(
                  table ->
                      TableKind.of(table) == TableKind.USER
                          && !TableDefinition.isTemporarySchema(table.schemaName()))
              .map(table -> table.id() + ":" + table.schemaVersion());
      Stream<String> views =
          snapshot.getViews().stream()
              .filter(view -> !view.isTemporary())
              .map(ViewDefinition::toString);
      return new Definitions(
          DigestBuilder.computeDigest(
              Stream.of(snapshot.getSchemaNames().stream(), tables, views)
                  .flatMap(Stream::sorted)
                  .toArray(String[]::new)));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(snapshot));
    }

    @Override
    public String describeViolation() {
      return "the catalog that the transaction queried was changed";
    }
  }

  /** All permanent schemas, which a query of {@code pg_namespace} lists. */
  record SchemaNames(String digest) implements CatalogRead {
    public static SchemaNames of(Snapshot snapshot) {
      return new SchemaNames(
          DigestBuilder.computeDigest(
              snapshot.getSchemaNames().stream().sorted().toArray(String[]::new)));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(snapshot));
    }

    @Override
    public String describeViolation() {
      return "the schemas that the transaction listed were changed";
    }
  }

  /** The guard of a table's erasures. */
  record Guard(long tableId, ErasureGuard guard) implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return guard.equals(snapshot.getErasureGuard(tableId));
    }

    @Override
    public String describeViolation() {
      return "the erasures or the name of the table with id %d were changed".formatted(tableId);
    }
  }

  /** The erase domain that has a name, and its members if {@code includesMembers}. */
  record EraseDomain(String name, boolean includesMembers, String digest) implements CatalogRead {
    public static EraseDomain of(String name, boolean includesMembers, Snapshot snapshot) {
      DomainIndex index = new DomainIndex(snapshot);
      List<TableDefinition> tables = new ArrayList<>();
      TableDefinition domain = index.findDomain(name);
      if (domain != null) {
        tables.add(domain);
        tables.addAll(includesMembers ? index.listMembers(domain.id()) : List.of());
      }
      return new EraseDomain(
          name,
          includesMembers,
          DigestBuilder.computeDigest(
              tables.stream()
                  .map(table -> table.id() + ":" + table.schemaVersion())
                  .toArray(String[]::new)));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(name, includesMembers, snapshot));
    }

    @Override
    public String describeViolation() {
      return "erase domain \"%s\"%s was created, altered or dropped"
          .formatted(name, includesMembers ? " or a member" : "");
    }
  }

  /** The table {@code tableId} of {@code TableKind.KEY_TOMBSTONES} is absent or empty. */
  record NoTombstones(long tableId) implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      TableState tombstones = snapshot.findTable(tableId);
      return tombstones == null || tombstones.getLiveRowCount() == 0;
    }

    @Override
    public String describeViolation() {
      return "keys were erased from a table that joins an erase domain";
    }
  }

  /** None of {@code digests} shows that the table may have the rows of a file. */
  record AbsentDigests(long tableId, List<UUID> digests) implements CatalogRead {
    /** There are about ten for each file, which the sender and the leader hold until the commit. */
    public AbsentDigests {
      digests = new PackedDigests(digests);
    }

    /** Omits the digests that {@code snapshot} has, which the transaction itself has removed. */
    public static AbsentDigests of(long tableId, List<UUID> digests, Snapshot snapshot) {
      return new AbsentDigests(
          tableId,
          digests.stream()
              .filter(digest -> !snapshot.getFileLedger().mayHaveLoaded(tableId, digest))
              .toList());
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return digests.stream()
          .noneMatch(digest -> snapshot.getFileLedger().mayHaveLoaded(tableId, digest));
    }

    @Override
    public String describeViolation() {
      return "a file that ADD FILES adopts was loaded from another directory";
    }
  }

  /** The erased tables that reserve a name. */
  record ReservedName(String schemaName, String name, List<Long> tableIds) implements CatalogRead {
    public static ReservedName of(String schemaName, String name, Snapshot snapshot) {
      return new ReservedName(schemaName, name, snapshot.listReservingTables(schemaName, name));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(schemaName, name, snapshot));
    }

    @Override
    public String describeViolation() {
      return "an erased table named \"%s.%s\" was renamed".formatted(schemaName, name);
    }
  }

  /** Whether a schema exists. */
  record Schema(String name, boolean exists) implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return snapshot.getSchemaNames().contains(name) == exists;
    }

    @Override
    public String describeViolation() {
      return "schema \"%s\" was %s".formatted(name, exists ? "dropped" : "created");
    }
  }

  /** No other permanent table has had an ERASE since the creation of the table {@code tableId}. */
  record NoErasure(long tableId, String name) implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return !snapshot.precedesErasure(tableId);
    }

    @Override
    public String describeViolation() {
      return "rows that the former table \"%s\" may hold were erased".formatted(name);
    }
  }

  /**
   * The role {@code roleId} has {@code privilege} on {@code object}, or owns it if that is null.
   */
  record Permission(String roleName, long roleId, Securable object, @Nullable Privilege privilege)
      implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      Role role = findRole(roleName, roleId, snapshot);
      return role != null
          && (privilege == null
              ? snapshot.getAccess().isOwner(role, object)
              : snapshot.getAccess().hasPrivilege(role, object, privilege));
    }

    @Override
    public String describeViolation() {
      return "role \"%s\" lost %s a %s"
          .formatted(
              roleName,
              privilege == null ? "the ownership of" : privilege + " on",
              object.kind().name().toLowerCase(Locale.ROOT));
    }
  }

  /**
   * Which row policies of a table apply to the role {@code roleId}.
   *
   * @param identity empty if the role is exempt
   */
  record RowPolicies(String roleName, long roleId, long tableId, String identity)
      implements CatalogRead {
    public static RowPolicies of(Role role, long tableId, Snapshot snapshot) {
      List<RowPolicy> policies = snapshot.getAccess().findPolicies(role, tableId);
      return new RowPolicies(
          role.name(),
          role.id(),
          tableId,
          policies == null
              ? ""
              : snapshot.getAccess().getRowSecurity(tableId).version()
                  + " "
                  + policies.stream().map(RowPolicy::name).toList());
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      Role role = findRole(roleName, roleId, snapshot);
      return role != null && equals(of(role, tableId, snapshot));
    }

    @Override
    public String describeViolation() {
      return "the row policies of role \"%s\" were changed".formatted(roleName);
    }
  }

  /**
   * The role {@code roleId} has {@code attribute} and the admin option on {@code targetName}, each
   * unless it is null.
   */
  record RoleAuthority(
      String roleName, long roleId, @Nullable RoleAttribute attribute, @Nullable String targetName)
      implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      Role role = findRole(roleName, roleId, snapshot);
      if (role == null || role.isAdministrator()) {
        return role != null;
      }
      Role target = targetName == null ? null : snapshot.getAccess().findRole(targetName);
      return (attribute == null || role.attributes().contains(attribute))
          && (targetName == null
              || (target != null && snapshot.getAccess().hasAdminOption(role, target)));
    }

    @Override
    public String describeViolation() {
      return "role \"%s\" lost %s"
          .formatted(
              roleName,
              targetName == null ? attribute : "its authority over \"" + targetName + "\"");
    }
  }

  /**
   * The role {@code roleId} is an administrator, or is in {@code groupName} unless that is null.
   */
  record Membership(String roleName, long roleId, @Nullable String groupName)
      implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      Role role = findRole(roleName, roleId, snapshot);
      return role != null
          && (role.isAdministrator()
              || snapshot.getAccess().listInheritedRoles(role).contains(groupName));
    }

    @Override
    public String describeViolation() {
      return "role \"%s\" lost %s"
          .formatted(
              roleName,
              groupName == null ? "SUPERUSER" : "its membership in \"" + groupName + "\"");
    }
  }

  /**
   * The memberships that a row policy has read, and the privileges if {@code includesPrivileges}.
   *
   * @param roleName null for all roles
   * @param relations the only tables and views whose privileges count, or null for all
   */
  record RoleAccess(
      @Nullable String roleName,
      boolean includesPrivileges,
      @Nullable List<Securable> relations,
      String digest)
      implements CatalogRead {
    public static RoleAccess of(
        @Nullable String roleName,
        boolean includesPrivileges,
        @Nullable List<Securable> relations,
        Snapshot snapshot) {
      return new RoleAccess(
          roleName,
          includesPrivileges,
          relations,
          AccessDigests.computeDigest(
              snapshot.getAccess(), roleName, includesPrivileges, relations));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(roleName, includesPrivileges, relations, snapshot));
    }

    @Override
    public String describeViolation() {
      return "the memberships or privileges that a row policy reads were changed";
    }
  }

  /** The tables of a schema that have an index named {@code name}, in ascending order. */
  record IndexName(String schemaName, String name, List<Long> tableIds) implements CatalogRead {
    public static IndexName of(String schemaName, String name, Snapshot snapshot) {
      return new IndexName(
          schemaName,
          name,
          streamUserTables(schemaName, snapshot)
              .filter(table -> TableIndex.mayHaveName(table, name))
              .filter(
                  table ->
                      TableIndex.listAll(table).stream()
                          .anyMatch(index -> index.name().equals(name)))
              .map(TableDefinition::id)
              .sorted()
              .toList());
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(schemaName, name, snapshot));
    }

    @Override
    public String describeViolation() {
      return "index \"%s.%s\" was created or dropped".formatted(schemaName, name);
    }
  }

  /** Which tables and views a schema has. */
  record SchemaRelations(String schemaName, String digest) implements CatalogRead {
    public static SchemaRelations of(String schemaName, Snapshot snapshot) {
      Stream<String> tables =
          streamUserTables(schemaName, snapshot).map(table -> "table " + table.id());
      Stream<String> views =
          snapshot.getViews().stream()
              .filter(view -> view.schemaName().equals(schemaName))
              .map(view -> "view " + view.name());
      return new SchemaRelations(
          schemaName,
          DigestBuilder.computeDigest(
              Stream.concat(tables, views).sorted().toArray(String[]::new)));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(schemaName, snapshot));
    }

    @Override
    public String describeViolation() {
      return "a relation in schema \"%s\" was created or dropped".formatted(schemaName);
    }
  }

  /** Whether a role exists. */
  record RoleName(String name, boolean exists) implements CatalogRead {
    public static RoleName of(String name, Snapshot snapshot) {
      return new RoleName(name, snapshot.getAccess().findRole(name) != null);
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(name, snapshot));
    }

    @Override
    public String describeViolation() {
      return "role \"%s\" was %s".formatted(name, exists ? "dropped" : "created");
    }
  }

  /** The objects that a role owns, and its privileges on others if {@code includesGrants}. */
  record RoleObjects(String roleName, boolean includesGrants, String digest)
      implements CatalogRead {
    public static RoleObjects of(String roleName, boolean includesGrants, Snapshot snapshot) {
      TreeSet<String> entries = new TreeSet<>();
      snapshot
          .getAccess()
          .getStoredLists()
          .forEach(
              (object, list) -> {
                if (list.ownerName().equals(roleName)) {
                  entries.add("OWNER " + object);
                }
                if (includesGrants) {
                  list.getPrivileges(roleName)
                      .forEach(privilege -> entries.add(privilege + " " + object));
                }
              });
      return new RoleObjects(
          roleName, includesGrants, DigestBuilder.computeDigest(entries.toArray(String[]::new)));
    }

    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return equals(of(roleName, includesGrants, snapshot));
    }

    @Override
    public String describeViolation() {
      return "the objects or privileges of role \"%s\" were changed".formatted(roleName);
    }
  }

  /** The default privileges {@code defaults} have an entry that a new relation has copied. */
  record DefaultGrant(Securable defaults, String granteeName, Privilege privilege)
      implements CatalogRead {
    @Override
    public boolean holdsIn(Snapshot snapshot) {
      return snapshot.getAccess().getList(defaults).getPrivileges(granteeName).contains(privilege);
    }

    @Override
    public String describeViolation() {
      return "the default privilege %s of role \"%s\" was revoked"
          .formatted(privilege, granteeName);
    }
  }

  private static Stream<TableDefinition> streamUserTables(String schemaName, Snapshot snapshot) {
    return snapshot.getTables().stream()
        .map(TableState::getDefinition)
        .filter(
            table ->
                table.schemaName().equals(schemaName) && TableKind.of(table) == TableKind.USER);
  }

  private static @Nullable Role findRole(String name, long id, Snapshot snapshot) {
    Role role = snapshot.getAccess().findRole(name);
    return role != null && role.id() == id ? role : null;
  }
}
