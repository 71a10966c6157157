package io.wharf.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.PeriodicTask;
import io.wharf.schema.TableDefinition;
import io.wharf.table.DroppedTables;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The schemas of this coordinator's sessions' temporary tables, which are ordinary tables in the
 * log.
 *
 * <p>Invariant: a schema's name identifies its coordinator, and is registered here for as long as
 * its session lives. So any other temporary table of this coordinator is garbage, as are those of
 * coordinators that have left the cluster.
 */
public final class TemporarySchemas {

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

  private final CommitService commits;
  private final String ownPrefix;
  private final Set<String> liveSchemaNames = ConcurrentHashMap.newKeySet();

  public TemporarySchemas(CommitService commits, NodeAddress address) {
    this.commits = commits;
    this.ownPrefix = getPrefix(address.toString());
  }

  /** Starts dropping the tables of sessions that have ended, also before a restart. */
  public PeriodicTask startSweeping() {
    return PeriodicTask.start("temporary-tables", SWEEP_INTERVAL, this::dropOrphanedRelations);
  }

  /** The name ends with a digest of {@code userName}, to whom its dropped tables are accounted. */
  public String allocateSchemaName(String userName) {
    String name =
        ownPrefix
            + Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX)
            + DroppedTables.TEMPORARY_USER_SEPARATOR
            + computeDigest(userName);
    liveSchemaNames.add(name);
    return name;
  }

  public void releaseSchemaName(String name) {
    liveSchemaNames.remove(name);
  }

  private void dropOrphanedRelations() {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    Change[] drops =
        snapshot
            .planRelationDrops(name -> isOrphaned(name, snapshot.getCoordinators()))
            .toArray(Change[]::new);
    if (drops.length > 0) {
      commits.commit(CommitRequest.of(snapshot.getSequence(), "DROP TABLE", drops), Duration.ZERO);
    }
  }

  private boolean isOrphaned(String schemaName, Coordinators coordinators) {
    if (!TableDefinition.isTemporarySchema(schemaName)) {
      return false;
    }
    if (schemaName.startsWith(ownPrefix)) {
      return !liveSchemaNames.contains(schemaName);
    }
    return commits.isCommitter()
        && coordinators.active().stream()
            .noneMatch(address -> schemaName.startsWith(getPrefix(address)));
  }

  private static String getPrefix(String address) {
    return TableDefinition.TEMPORARY_SCHEMA_PREFIX + computeDigest(address) + "_";
  }

  private static String computeDigest(String text) {
    UUID digest = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return Long.toUnsignedString(digest.getMostSignificantBits(), Character.MAX_RADIX);
  }
}
