package io.wharf.table.log;

import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.LogTimeCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.LogFormat;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.StatementSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** Collects the statements of the next log entry, and the state that they lead to. */
public final class EntryBuilder {
  /**
   * An entry exceeds this size by at most one statement. So one of small statements stays below the
   * 4 MiB that coordinators send each other.
   */
  private static final int MAX_SHARED_BYTES = 3 << 20;

  private final Stored.Entry.Builder entry;
  private final List<CommitRecord> commits = new ArrayList<>();
  private final List<String> manifestNames = new ArrayList<>();
  private Snapshot snapshot;
  private long changeBytes;

  /** Starts the entry after {@code previous}, with the same running time. */
  public EntryBuilder(Environment environment, Snapshot previous, String committer) {
    this(
        environment,
        previous,
        previous.getTime().createUnmeasuredReading(environment.clockMillis().getAsLong()),
        committer);
  }

  private EntryBuilder(
      Environment environment, Snapshot previous, LogTime.Reading reading, String committer) {
    SnapshotEditor editor = SnapshotEditor.beginEntryAt(previous, reading, committer);
    editor.recordFormatVersion(LogFormat.CURRENT_VERSION);
    snapshot = editor.build();
    entry =
        Stored.Entry.newBuilder()
            .setWarehouseId(ValueCodec.encodeUuid(snapshot.getWarehouseId()))
            .setSequence(snapshot.getSequence())
            .setWriterToken(ValueCodec.encodeUuid(environment.createId()))
            .setCommitter(committer);
    LogTimeCodec.encodeReading(reading, entry);
    if (previous.getFormat().version() < LogFormat.CURRENT_VERSION) {
      entry.setFormatVersion(LogFormat.CURRENT_VERSION);
    }
  }

  /** Starts the entry after {@code previous}, linked to it if that is the tail of {@code log}. */
  public EntryBuilder(CommitLog log, Snapshot previous, String committer) {
    this(log.getEnvironment(), previous, log.getClock().beginEntry(previous, committer), committer);
    LogPosition tail = log.getPosition();
    UUID writerToken = tail.writerToken();
    if (tail.sequence() == previous.getSequence() && writerToken != null) {
      entry.setPreviousWriterToken(ValueCodec.encodeUuid(writerToken));
    }
  }

  /** Returns the state after the statements added so far. */
  public Snapshot getSnapshot() {
    return snapshot;
  }

  public List<CommitRecord> getCommits() {
    return commits;
  }

  /** Returns whether further statements must wait for the next entry. */
  public boolean isFull() {
    return changeBytes >= MAX_SHARED_BYTES;
  }

  /** Adds a statement, or throws the error of a change and adds nothing. */
  public void addStatement(
      StatementSummary summary, List<Change> changes, Function<Change, Stored.Change> encoder) {
    SnapshotEditor editor = new SnapshotEditor(snapshot);
    CommitRecord commit = editor.applyStatement(commits.size(), summary, changes);
    List<Stored.Change> storedChanges = changes.stream().map(encoder).toList();
    for (Stored.Change stored : storedChanges) {
      if (stored.hasManifestName()) {
        manifestNames.add(stored.getManifestName());
      }
    }
    entry.addStatements(encodeSummary(summary).addAllChanges(storedChanges));
    changeBytes += storedChanges.stream().mapToLong(Stored.Change::getSerializedSize).sum();
    commits.add(commit);
    snapshot = editor.build();
  }

  public void addRefusal(StatementSummary summary, CommitOutcome.Aborted refusal) {
    entry.addStatements(
        encodeSummary(summary)
            .setRefusal(
                Stored.Statement.Refusal.newBuilder()
                    .setSqlState(refusal.sqlState().name())
                    .setMessage(refusal.message())));
    commits.add(new SnapshotEditor(snapshot).applyRefusal(commits.size(), summary, refusal));
  }

  public AppliedEntry build() {
    return new AppliedEntry(
        snapshot, List.copyOf(commits), manifestNames, Envelope.ENTRY.wrap(entry.build()));
  }

  private static Stored.Statement.Builder encodeSummary(StatementSummary summary) {
    Stored.Statement.Builder statement =
        Stored.Statement.newBuilder()
            .setId(ValueCodec.encodeUuid(summary.id()))
            .setCommandTag(summary.commandTag())
            .setRowCount(summary.rowCount());
    if (summary.idempotencyKey() != null) {
      IdempotencyCodec.encodeKey(summary.idempotencyKey(), statement);
    }
    return statement;
  }
}
