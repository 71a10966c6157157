package io.wharf.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Submits one session's transactions, and reports the outcome. */
final class TransactionCommitter {
  private static final String RESOLUTION_TAG = "RESOLVE";

  private final CommitService commits;
  private final ClientChannel channel;

  TransactionCommitter(CommitService commits, ClientChannel channel) {
    this.commits = commits;
    this.channel = channel;
  }

  /**
   * Commits {@code request}. Throws 40001 if another run has committed its key meanwhile, unless
   * the client has received the same results.
   *
   * @param keyed null unless the transaction has a key
   */
  CommitOutcome.Committed commit(
      CommitRequest request,
      @Nullable KeyedTransaction keyed,
      Settings settings,
      Cancellation cancellation) {
    CommitOutcome.Committed result =
        commits.commit(request, settings.lockTimeout, cancellation::throwIfRequested);
    IdempotencyKey key = request.summary().idempotencyKey();
    if (key != null && !commits.isOwnCommit(request, result)) {
      IdempotencyKeys.Entry firstRun =
          commits.getKeyFinder().findEntry(commits.getLastKnownSnapshot(), key.name(), -1);
      if (firstRun == null || !requireNonNull(keyed).tryEndAsRetry(firstRun, key)) {
        throw KeyedTransaction.createOverlapError(key, result.sequence());
      }
      reportRetry(key);
    }
    return result;
  }

  /** Ends a retry of {@code firstRun}. Its {@code request} changes only temporary relations. */
  void commitRetry(
      CommitRequest request,
      IdempotencyKeys.Entry firstRun,
      Settings settings,
      Cancellation cancellation) {
    // This acknowledges the first run, which its own coordinator may not have applied.
    commits.requireAdmission();
    commits.commit(request, settings.lockTimeout, cancellation::throwIfRequested);
    reportRetry(firstRun.key());
    reportVersion(firstRun.result(), settings);
  }

  private void reportRetry(IdempotencyKey key) {
    channel.bufferNotice(
        "idempotency key \"%s\" is already committed; nothing was applied again"
            .formatted(key.getUnqualifiedName()));
  }

  /** Returns the commit that has {@code keyName}, or null after logging that none ever will. */
  CommitOutcome.@Nullable Committed resolveKey(String keyName) {
    CommitOutcome.Committed result =
        commits.commit(
            commits
                .begin(false)
                .toRequest(RESOLUTION_TAG, 0, new IdempotencyKey(keyName, "", true, null)),
            Duration.ZERO);
    return result.commandTag().equals(RESOLUTION_TAG) ? null : result;
  }

  void reportVersion(CommitOutcome.Committed result, Settings settings) {
    if (settings.isOn(Setting.REPORT_VERSIONS)) {
      channel.bufferNotice("commit " + result.sequence() + " position " + result.position());
    }
  }
}
