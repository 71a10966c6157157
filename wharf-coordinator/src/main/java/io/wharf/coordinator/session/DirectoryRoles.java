package io.wharf.coordinator.session;

import io.wharf.coordinator.access.RoleCommands;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.history.HistoryWriter;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.RoleAttribute;
import io.wharf.table.Snapshot;
import io.wharf.table.access.AccessControl;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the roles of LDAP users as the directory has described them at their last login.
 * Thread-safe.
 *
 * <p>Invariant: only a role with {@link RoleAttribute#LDAP} is changed, and only in its membership
 * in the mapped roles and its admin option on them.
 */
public final class DirectoryRoles {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryRoles.class);
  private static final String COMMAND_TAG = "SYNCHRONIZE ROLE";

  private final CommitService commits;
  private final HistoryWriter history;

  public DirectoryRoles(CommitService commits, HistoryWriter history) {
    this.commits = commits;
    this.history = history;
  }

  /** See {@link io.wharf.coordinator.client.LoginService#synchronizeRole}. */
  public void synchronizeRole(String name, Map<String, Boolean> memberships, String clientAddress) {
    // A login that changes nothing works while the coordinator is cut off.
    if (planRole(commits.getLastKnownSnapshot().getAccess(), name, memberships) != null) {
      MaintenanceCommits.retryWhileSuperseded(
          COMMAND_TAG,
          new Cancellation(Duration.ZERO),
          () -> tryCommitRole(name, memberships, clientAddress));
    }
  }

  private boolean tryCommitRole(
      String name, Map<String, Boolean> memberships, String clientAddress) {
    Snapshot snapshot = commits.getFreshSnapshot();
    Role role = planRole(snapshot.getAccess(), name, memberships);
    if (role == null) {
      return true;
    }
    String action =
        "%s IN (%s)"
            .formatted(
                role.version() == 0 ? "CREATE LDAP ROLE" : "PUT LDAP ROLE",
                String.join(", ", role.groupNames()));
    AuditEvent event =
        new AuditEvent(
            System.currentTimeMillis(),
            Actor.ofClient(role, clientAddress),
            AuditEvent.Category.ACCESS,
            action,
            AuditEvent.Outcome.COMMITTED,
            null,
            null,
            null);
    List<Change> changes = new ArrayList<>(List.of(new Change.PutRole(role)));
    changes.addAll(planAdminRemovals(snapshot.getAccess(), role));
    changes.add(history.createAuditChange(List.of(event), snapshot.getSequence()));
    try {
      return MaintenanceCommits.tryCommit(
          commits, snapshot, COMMAND_TAG, changes.toArray(Change[]::new));
    } catch (WharfException e) {
      // A pool opens several first connections at once.
      if (e.getSqlState() == SqlState.DUPLICATE_OBJECT) {
        return false;
      }
      throw e;
    }
  }

  /** As with REVOKE, {@code next} loses the admin option on each group that it leaves. */
  private static List<Change> planAdminRemovals(AccessControl access, Role next) {
    return Stream.ofNullable(access.findRole(next.name()))
        .flatMap(previous -> previous.groupNames().stream())
        .filter(groupName -> !next.groupNames().contains(groupName))
        .map(access::getRole)
        .filter(group -> group.adminNames().contains(next.name()))
        .<Change>map(group -> new Change.PutRole(group.withAdmin(next.name(), false)))
        .toList();
  }

  /** Returns the next version of the role, or null if it needs no change. */
  private static @Nullable Role planRole(
      AccessControl access, String name, Map<String, Boolean> memberships) {
    Role existing = access.findRole(name);
    if (existing != null && !existing.attributes().contains(RoleAttribute.LDAP)) {
      return null;
    }
    Set<String> groupNames = new HashSet<>(existing == null ? Set.of() : existing.groupNames());
    memberships.forEach(
        (groupName, isMember) -> {
          if (!isMember) {
            groupNames.remove(groupName);
          } else if (access.findRole(groupName) != null) {
            groupNames.add(groupName);
          } else {
            LOGGER.warn("--ldap-file maps a group to role \"{}\", which does not exist", groupName);
          }
        });
    if (existing != null) {
      return groupNames.equals(existing.groupNames())
          ? null
          : existing.withGroupsAndSettings(groupNames, existing.settings());
    }
    // A user's role with the name of a mapped role would pass its privileges to that whole group.
    return groupNames.isEmpty() || memberships.containsKey(name)
        ? null
        : new Role(
            RoleCommands.allocateId(name),
            name,
            0,
            false,
            true,
            null,
            Long.MAX_VALUE,
            Role.UNLIMITED,
            groupNames,
            Map.of(),
            Set.of(RoleAttribute.LDAP),
            Set.of());
  }
}
