package io.wharf.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.schema.TableDefinition;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.Securable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Submits one session's transactions, applies each idempotency key once, and reports the outcome.
 */
final class TransactionCommitter {
  private static final String RESOLUTION_TAG = "RESOLVE";

  private final CommitService commits;
  private final ClientChannel channel;

  TransactionCommitter(CommitService commits, ClientChannel channel) {
    this.commits = commits;
    this.channel = channel;
  }

  /** Commits {@code request}, and returns whether its key had committed before. */
  boolean commit(
      CommitRequest request,
      IdempotencyKeyState keyState,
      Settings settings,
      Cancellation cancellation) {
    IdempotencyKey key = request.summary().idempotencyKey();
    IdempotencyKeys.Entry earlier = keyState.repeated();
    if (earlier == null && key != null) {
      earlier = commits.getLastKnownSnapshot().getIdempotencyKeys().findEntry(key.name());
    }
    if (earlier != null && !earlier.isRepeatedBy(requireNonNull(key).digest())) {
      throw earlier.createReuseError();
    }
    CommitOutcome.Committed result =
        earlier != null
            ? earlier.result()
            : commits.commit(request, settings.lockTimeout, cancellation::throwIfRequested);
    boolean isRepeated = earlier != null || (key != null && !commits.isOwnCommit(request, result));
    if (isRepeated) {
      if (keyState.exposesWrittenRows()) {
        throw requireNonNull(key).createLostResultError(result);
      }
      commits.commit(
          selectTemporaryChanges(request), settings.lockTimeout, cancellation::throwIfRequested);
      channel.bufferNotice(
          "idempotency key \"%s\" is already committed; nothing was applied again"
              .formatted(requireNonNull(key).getUnqualifiedName()));
    }
    if (settings.isOn(Setting.REPORT_VERSIONS)) {
      channel.bufferNotice("commit " + result.sequence() + " position " + result.position());
    }
    return isRepeated;
  }

  /** Returns the commit that has {@code keyName}, or null after logging that none ever will. */
  CommitOutcome.@Nullable Committed resolveKey(String keyName) {
    CommitOutcome.Committed result =
        commits.commit(
            commits
                .begin(false)
                .toRequest(RESOLUTION_TAG, 0, new IdempotencyKey(keyName, "", true)),
            Duration.ZERO);
    return result.commandTag().equals(RESOLUTION_TAG) ? null : result;
  }

  /** The first use of a key did not write this session's temporary tables. */
  private CommitRequest selectTemporaryChanges(CommitRequest request) {
    Set<Long> tableIds = new HashSet<>();
    for (TableState table : commits.getLastKnownSnapshot().getTables()) {
      if (TableDefinition.isTemporarySchema(table.getDefinition().schemaName())) {
        tableIds.add(table.getDefinition().id());
      }
    }
    List<Change> changes = new ArrayList<>();
    for (Change change : request.changes()) {
      if (change instanceof Change.CreateTable(TableDefinition table)
          && TableDefinition.isTemporarySchema(table.schemaName())) {
        tableIds.add(table.id());
        changes.add(change);
      } else if (changesTemporaryRelation(change, tableIds)) {
        changes.add(change);
      }
    }
    return CommitRequest.of(request.snapshotSequence(), "COMMIT", changes.toArray(Change[]::new));
  }

  private static boolean changesTemporaryRelation(Change change, Set<Long> temporaryTableIds) {
    if (change instanceof Change.SetComment(Securable object, _, _)) {
      return temporaryTableIds.contains(object.tableId())
          || TableDefinition.isTemporarySchema(object.schemaName());
    }
    return (change instanceof Change.TableChange tableChange
            && temporaryTableIds.contains(tableChange.tableId()))
        || (change instanceof Change.CreateView create && create.definition().isTemporary())
        || (change instanceof Change.ReplaceView replace && replace.definition().isTemporary())
        || (change instanceof Change.DropView drop
            && TableDefinition.isTemporarySchema(drop.schemaName()));
  }
}
