package io.wharf.coordinator.access;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.settings.Setting;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Privilege;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Role;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The roles of one session, as of its latest statement. Privileges are those of SET ROLE, but
 * limits are always those of the login.
 */
public final class SessionUser {
  private final CommitService commits;
  private final TemporaryOwners temporaryOwners;

  /** Tasks read it, for the rows of system tables. */
  private volatile Authorizer authorizer;

  private Role loginRole;

  /** Those after the latest pinned snapshot. Null until the session has pinned one. */
  private @Nullable LaterRestrictions restrictions;

  /** The latest statement's requirements that committed privileges met. */
  private Set<CatalogRead> accessReads = Set.of();

  /** Throws unless the authenticated role {@code name} may connect. */
  public SessionUser(CommitService commits, String name) {
    this.commits = commits;
    temporaryOwners = new TemporaryOwners(name);
    authorizer = Authorizer.of(name, commits.getLastKnownSnapshot());
    loginRole = authorizer.role();
    authorizer.requireOnDatabase(Privilege.CONNECT);
  }

  public Authorizer getAuthorizer() {
    return authorizer;
  }

  /** Returns the role that logged in. */
  public Role getRole() {
    return loginRole;
  }

  /** Throws unless SET ROLE may take {@code value}. Each statement checks that again. */
  public void checkRoleSetting(String value) {
    if (!value.equals(Setting.ROLE.defaultValue())) {
      Role _ = resolveCurrentRole(value, commits.getFreshSnapshot());
    }
  }

  /** Moves to the newest privileges, even if {@code snapshot}, the statement's, is pinned. */
  public void beginStatement(
      Snapshot snapshot, Transaction transaction, String roleSetting, String temporarySchemaName) {
    Snapshot newest = transaction.pinsSnapshot() ? commits.getLastKnownSnapshot() : snapshot;
    Snapshot base = transaction.getBase();
    Snapshot committed = transaction.pinsSnapshot() ? newest : base;
    Set<CatalogRead> reads = ConcurrentHashMap.newKeySet();
    accessReads = reads;
    // Any other requirement is met through the transaction's changes, which had their own.
    Consumer<CatalogRead> checkListener =
        requirement -> {
          if (requirement instanceof CatalogRead.RoleAccess lookup) {
            reads.add(
                CatalogRead.RoleAccess.of(
                    lookup.roleName(), lookup.includesPrivileges(), lookup.relations(), committed));
          } else if (requirement.holdsIn(committed)
              // An administrator copies default privileges from the pinned snapshot.
              || (requirement instanceof CatalogRead.DefaultGrant && requirement.holdsIn(base))) {
            reads.add(requirement);
          }
        };
    if (!transaction.hasChanges()) {
      temporaryOwners.removeDroppedTables(newest);
    }
    Role role = resolveCurrentRole(roleSetting, newest);
    if (!loginRole.isBuiltIn()) {
      checkListener.accept(
          new CatalogRead.Membership(loginRole.name(), loginRole.id(), role.name()));
    }
    boolean usesNewerPrivileges = transaction.pinsSnapshot() && !role.isAdministrator();
    authorizer =
        new Authorizer(
            role,
            usesNewerPrivileges ? transaction.overlayAuthorizedChanges(newest) : snapshot,
            temporarySchemaName,
            temporaryOwners,
            checkListener,
            usesNewerPrivileges
                ? new DroppedTableAccess(getRestrictions(base), base, newest)
                : null);
  }

  private LaterRestrictions getRestrictions(Snapshot pinned) {
    if (restrictions == null || restrictions.pinnedSequence != pinned.getSequence()) {
      restrictions = new LaterRestrictions(commits.getHistory(), pinned.getSequence());
    }
    return restrictions;
  }

  public List<CatalogRead> listAccessReads() {
    return List.copyOf(accessReads);
  }

  private Role resolveCurrentRole(String roleSetting, Snapshot newest) {
    Role role = newest.getAccess().findRole(loginRole.name());
    if (role == null || role.id() != loginRole.id()) {
      throw WharfException.format(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" was dropped",
          loginRole.name());
    }
    loginRole = role;
    if (roleSetting.equals(Setting.ROLE.defaultValue())) {
      return role;
    }
    Role target = newest.getAccess().getRole(roleSetting);
    Authorizer.of(role.name(), newest).requireMembership(target);
    return target;
  }
}
