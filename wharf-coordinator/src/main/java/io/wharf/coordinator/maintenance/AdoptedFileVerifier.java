package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.protocol.maintenance.VerifyFile;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.StatementContext;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.format.FileCodec;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Checks the statistics and types of files that were adopted without those checks, so that scans
 * can skip them again and the catalog can publish them. Thread-safe.
 */
public final class AdoptedFileVerifier {
  private static final int FILES_PER_COMMIT = 1024;
  private static final int TASKS_PER_WORKER = 2;

  private final CommitService commits;
  private final Scheduler scheduler;
  private final Compactor compactor;
  private final Backoff<Long> fileBackoff = new Backoff<>();

  public AdoptedFileVerifier(CommitService commits, Scheduler scheduler, Compactor compactor) {
    this.commits = commits;
    this.scheduler = scheduler;
    this.compactor = compactor;
  }

  void verifyTable(TableState table) {
    TableDefinition definition = table.getDefinition();
    long nowMillis = System.currentTimeMillis();
    table.getFiles().stream()
        .filter(
            version ->
                isUnverified(version.file())
                    && !fileBackoff.isDelayed(version.file().id(), nowMillis))
        .gather(
            Gatherers.mapConcurrent(
                TASKS_PER_WORKER * Math.max(1, scheduler.getWorkerCount()),
                version -> tryVerifyFile(definition, version)))
        .flatMap(Optional::stream)
        .gather(Gatherers.windowFixed(FILES_PER_COMMIT))
        .forEachOrdered(
            files ->
                MaintenanceCommits.tryCommit(
                    commits,
                    commits.getLastKnownSnapshot(),
                    "VERIFY",
                    new Change.RecordVerification(definition.id(), files)));
  }

  private static boolean isUnverified(DataFile file) {
    Adoption adoption = file.adoption();
    return adoption != null
        && adoption.verification() != Adoption.Verification.FAILED
        && (adoption.verification() == Adoption.Verification.PENDING
            || adoption.icebergVerification() == Adoption.Verification.PENDING);
  }

  /** Logs a failure, which delays only this file's next attempt. */
  private Optional<DataFile> tryVerifyFile(TableDefinition table, FileVersion version) {
    long fileId = version.file().id();
    StatementContext context = compactor.createContext(commits.getLastKnownSnapshot());
    try {
      byte[] encodedFile =
          scheduler.callOwner(
              fileId,
              context,
              new VerifyFile(context, table, FileDescriptor.of(version)),
              new Cancellation(Duration.ZERO));
      fileBackoff.recordSuccess(fileId);
      return Optional.of(FileCodec.parseFile(encodedFile));
    } catch (RuntimeException e) {
      TableJobs.logFailure("verification", TableJobs.formatName(table), e);
      fileBackoff.recordFailure(fileId, System.currentTimeMillis());
      return Optional.empty();
    }
  }
}
