package io.wharf.table.commit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.log.Corruption;
import io.wharf.table.model.Change;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and uncommitted changes of one transaction. One thread uses it at a time.
 *
 * <p>Invariant: they are valid in the base snapshot, so each statement sees that snapshot plus the
 * transaction's own changes, and no row twice. {@link SourceReads} are the exception.
 */
public final class Transaction {
  /** A point to which the transaction can return. */
  public record Savepoint(int readCount, int changeCount) {}

  private final Validator validator;
  private final UUID id;
  private final boolean pinsSnapshot;
  private List<ScanRead> reads = new ArrayList<>();
  private List<Change> changes = new ArrayList<>();
  private final Set<CatalogRead> catalogReads = new LinkedHashSet<>();
  private final SourceReads sourceReads = new SourceReads();
  private boolean hasEndedStatement;
  private boolean hasMerged;
  private boolean hasDurableWrite;
  private boolean validatesReads = true;

  /** Whether the base has passed a commit without validating the reads. */
  private boolean hasUnvalidatedReads;

  /** Null before the first statement. */
  private @Nullable Snapshot base;

  /** The base with the first {@code overlaidCount} changes, or null if it must be rebuilt. */
  private @Nullable Snapshot overlay;

  private int overlaidCount;

  private Runnable cancellationCheck = () -> {};
  private LongConsumer memoryListener = _ -> {};

  /** The changes that a savepoint may have to restore. */
  private int savedChangeCount;

  /**
   * Begins a transaction.
   *
   * @param pinsSnapshot whether all statements read the first one's snapshot (REPEATABLE READ)
   */
  public Transaction(Validator validator, boolean pinsSnapshot) {
    this.validator = validator;
    this.pinsSnapshot = pinsSnapshot;
    id = validator.log.getEnvironment().createId();
  }

  /** Returns the statement id under which the transaction reserves and commits. */
  public UUID getId() {
    return id;
  }

  /** Sets the check that throws to end the validation in {@link #beginStatement}. */
  public void setCancellationCheck(Runnable check) {
    cancellationCheck = check;
  }

  /** Sets the listener that gets the size of new reads and files, and throws if they do not fit. */
  public void setMemoryListener(LongConsumer listener) {
    memoryListener = listener;
  }

  public boolean pinsSnapshot() {
    return pinsSnapshot;
  }

  /** Returns the transaction's changes other than those to rows. */
  public List<Change> listCatalogChanges() {
    return changes.stream()
        .filter(
            change -> !(change instanceof Change.WriteRows || change instanceof Change.Truncate))
        .toList();
  }

  /**
   * Returns {@code newest} with the transaction's changes to the catalog.
   *
   * @throws WharfException 40001 if a role has lost there what authorized those changes
   */
  public Snapshot overlayAuthorizedChanges(Snapshot newest) {
    List<Change> catalogChanges = listCatalogChanges();
    if (!catalogChanges.isEmpty()) {
      CatalogRead.requireAll(
          catalogReads.stream()
              .filter(
                  read ->
                      read instanceof CatalogRead.Permission
                          || read instanceof CatalogRead.Membership
                          || read instanceof CatalogRead.RoleAuthority)
              .toList(),
          List.of(),
          newest);
    }
    return newest.overlay(catalogChanges);
  }

  /** Returns the sequence of the snapshot that the latest statement read. */
  public long getSnapshotSequence() {
    return (base != null ? base : validator.log.getLatest()).getSequence();
  }

  /** Returns the snapshot that the latest statement read, without the transaction's changes. */
  public Snapshot getBase() {
    return requireNonNull(base, "no statement has begun");
  }

  public List<Change> listChanges() {
    return List.copyOf(changes);
  }

  public List<CatalogRead> listCatalogReads() {
    return List.copyOf(catalogReads);
  }

  public int getChangeCount() {
    return changes.size();
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /**
   * Returns what the next statement reads, given the newest snapshot.
   *
   * @throws WharfException 40001 if an earlier statement conflicts with a commit up to {@code
   *     newest}
   */
  public Snapshot beginStatement(Snapshot newest) {
    if (base == null || (!pinsSnapshot && newest.getSequence() > base.getSequence())) {
      if (base != null && !isUnused()) {
        rebase(base, newest);
      } else {
        CatalogRead.requireAll(catalogReads, changes, newest);
      }
      base = newest;
      overlay = null;
    }
    return updateOverlay();
  }

  /**
   * Validates the transaction up to {@code newest} on the caller's thread. No statement may follow,
   * because this also moves a pinned snapshot.
   */
  public void validateBeforeCommit(Snapshot newest) {
    rebase(getBase(), newest);
    base = newest;
    overlay = null;
  }

  /**
   * Records what the current statement read and changed. The reads of a query are needed only if
   * the snapshot is pinned.
   *
   * @throws WharfException if a change to the catalog is invalid; nothing is recorded then
   */
  public void record(List<ScanRead> statementReads, List<Change> statementChanges) {
    memoryListener.accept(statementReads.stream().mapToLong(ScanRead::estimateHeapBytes).sum());
    Snapshot known = overlay != null ? overlay : base;
    if (known != null) {
      FileMetadataLimit.measureAddedFiles(known, statementChanges)
          .values()
          .forEach(memoryListener::accept);
    }
    List<Change> effective =
        statementChanges.stream()
            .filter(
                change ->
                    !(change instanceof Change.WriteRows write
                        && write.addedFiles().isEmpty()
                        && write.positionDeletes().isEmpty()))
            .toList();
    if (!effective.stream()
        .allMatch(
            change -> change instanceof Change.WriteRows || change instanceof Change.CopyRows)) {
      int keptCount = changes.size() - (supersedesLastChange(effective) ? 1 : 0);
      DefinitionLimit.requireTransactionFits(changes.subList(0, keptCount), effective);
      overlay = updateOverlay().overlay(effective);
      changes.subList(keptCount, changes.size()).clear();
      overlaidCount = keptCount + effective.size();
    }
    reads.addAll(statementReads);
    sourceReads.addOtherReads(statementReads);
    changes.addAll(effective);
  }

  /**
   * Returns whether {@code read}, of a write to {@code target}, is one of the {@link SourceReads}.
   */
  public boolean isSourceRead(ScanRead read, TableDefinition target) {
    return !pinsSnapshot && SourceReads.isSourceRead(read, target, getBase());
  }

  /**
   * Records the {@link SourceReads} among {@code statementReads}, which a write to {@code target}
   * has made, and returns the others.
   */
  public List<ScanRead> recordSourceReads(List<ScanRead> statementReads, TableDefinition target) {
    List<ScanRead> copied =
        statementReads.stream().filter(read -> isSourceRead(read, target)).toList();
    memoryListener.accept(copied.stream().mapToLong(ScanRead::estimateHeapBytes).sum());
    // A source's definition and its watermark are validated in any case.
    sourceReads
        .addReads(copied, target, getBase())
        .forEach(source -> reads.add(ScanRead.ofNoRows(source)));
    return statementReads.stream().filter(read -> !isSourceRead(read, target)).toList();
  }

  /** Returns, by {@link SourceReads#computeCopyKey}, whether the commit depends on each copy. */
  public Map<Integer, Boolean> describeCopies() {
    return sourceReads.isEmpty() ? Map.of() : sourceReads.describeCopies(changes, getBase());
  }

  /**
   * Each ALTER holds its table's whole definition, so of a series that only adds or describes
   * columns, the last one suffices.
   */
  private boolean supersedesLastChange(List<Change> next) {
    if (changes.size() <= savedChangeCount
        || !(changes.getLast() instanceof Change.AlterTable(TableDefinition before))
        || !(next.getFirst() instanceof Change.AlterTable(TableDefinition after))) {
      return false;
    }
    return after.id() == before.id()
        && after.schemaName().equals(before.schemaName())
        && after.name().equals(before.name())
        && after.properties().equals(before.properties())
        && after.fields().size() >= before.fields().size()
        && IntStream.range(0, before.fields().size())
            .allMatch(
                index -> {
                  Field field = after.fields().get(index);
                  return field.id() == before.fields().get(index).id()
                      && field.type().equals(before.fields().get(index).type());
                });
  }

  /** Records what the current statement was bound from. No rollback to a savepoint discards it. */
  public void recordCatalogReads(List<CatalogRead> statementReads) {
    catalogReads.addAll(statementReads);
  }

  /**
   * Gives the commit a version of its own if it has an idempotency key, by which a user finds the
   * versions before and after a MERGE.
   */
  public void recordMerge() {
    hasMerged = true;
  }

  /**
   * Stops validating reads, unless there has been a durable write. A transaction that changes only
   * temporary tables is serialized at its snapshots, like one that only reads.
   */
  public void suspendReadValidation() {
    validatesReads = hasDurableWrite;
  }

  /** Resumes the validation of reads. Throws 40001 if a commit was passed without it. */
  public void beginDurableWrite() {
    if (hasUnvalidatedReads) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: transaction %s filled a temporary table under a read-only role, and other statements have committed since",
          id);
    }
    hasDurableWrite = true;
    validatesReads = true;
  }

  /** Returns whether a statement has begun to change a permanent table. */
  public boolean hasDurableWrite() {
    return hasDurableWrite;
  }

  /** Notes that the client may have seen a result or an error from the current snapshot. */
  public void endStatement() {
    hasEndedStatement = true;
  }

  /** Returns whether no statement has recorded a read of rows or a change. */
  public boolean isUnused() {
    return reads.isEmpty() && changes.isEmpty();
  }

  /** Lets the first statement pin a newer snapshot, if it has read and written no row yet. */
  public void unpinIfUnused() {
    if (isUnused() && !hasEndedStatement) {
      base = null;
    }
  }

  public Savepoint createSavepoint() {
    savedChangeCount = changes.size();
    return new Savepoint(reads.size(), changes.size());
  }

  /** Discards the changes since {@code savepoint}. */
  public void rollBackTo(Savepoint savepoint) {
    changes.subList(savepoint.changeCount(), changes.size()).clear();
    savedChangeCount = changes.size();
    List<ScanRead> laterReads = reads.subList(savepoint.readCount(), reads.size());
    // The client has seen their results, but their position deletes are gone.
    laterReads.replaceAll(
        read ->
            new ScanRead(
                read.tableId(),
                read.schemaVersion(),
                read.domains(),
                read.predicate(),
                read.objectNames(),
                false,
                Map.of(),
                null));
    overlay = null;
  }

  /**
   * Returns the request that commits the transaction.
   *
   * @param idempotencyKey null if the client set none
   * @throws WharfException 40001 if one of the {@link SourceReads} has a conflict that counts
   */
  public CommitRequest toRequest(
      String commandTag, long rowCount, @Nullable IdempotencyKey idempotencyKey) {
    return createRequest(
        new StatementSummary(id, commandTag, rowCount, idempotencyKey), validateSourceReads());
  }

  private CommitRequest createRequest(StatementSummary summary, List<ScanRead> addedReads) {
    return new CommitRequest(
        summary,
        getSnapshotSequence(),
        validatesReads ? Stream.concat(reads.stream(), addedReads.stream()).toList() : List.of(),
        List.copyOf(catalogReads),
        List.copyOf(changes),
        hasMerged && summary.idempotencyKey() != null);
  }

  /** Returns the source reads that the commit depends on, after moving them to the base. */
  private List<ScanRead> validateSourceReads() {
    return (validatesReads && !sourceReads.isEmpty())
        ? validateReads(
            sourceReads.selectValidatedReads(
                changes, getBase(), updateOverlay(), validator.log.getLatest()),
            getSnapshotSequence())
        : List.of();
  }

  /**
   * Throws 40001 if an ERASE up to {@code newest} may concern a row that the transaction has copied
   * from one of the tables that {@code isSource} accepts.
   */
  public void validateErasedSources(LongPredicate isSource, Snapshot newest) {
    List<ScanRead> _ =
        validateReads(sourceReads.selectErasedReads(isSource, newest), newest.getSequence());
  }

  /**
   * Does so for all sources and the current snapshot, before a statement may show a copy's rows.
   */
  public void validateErasedSources() {
    if (validatesReads && !sourceReads.isEmpty()) {
      validateErasedSources(_ -> true, getBase());
    }
  }

  /** Validates each read from its sequence up to {@code endSequence}, and returns all of them. */
  private List<ScanRead> validateReads(
      NavigableMap<Long, List<ScanRead>> readsBySequence, long endSequence) {
    List<ScanRead> validated = new ArrayList<>();
    readsBySequence.forEach(
        (sequence, added) -> {
          validated.addAll(added);
          passCommits(
              new Rebase(id, validated, List.of()),
              sequence,
              requireNonNullElse(readsBySequence.higherKey(sequence), endSequence),
              () -> {});
        });
    return validated;
  }

  /**
   * Throws 72000 if a collection may have deleted the uncommitted files of an earlier statement.
   */
  public void requireChangesRetained() {
    if (hasChanges()) {
      new Submission(createRequest(new StatementSummary(id, "", 0, null), List.of()), false, null)
          .requireAboveWatermark(validator.log.getLatest());
    }
  }

  private void rebase(Snapshot from, Snapshot to) {
    Rebase rebase = new Rebase(id, validatesReads ? reads : List.of(), changes);
    passCommits(
        rebase,
        from.getSequence(),
        to.getSequence(),
        () -> CatalogRead.requireAll(catalogReads, rebase.getChanges(), to));
    if (validatesReads) {
      reads = rebase.getReads();
    } else {
      hasUnvalidatedReads = true;
    }
    changes = rebase.getChanges();
  }

  /** {@code catalogCheck} runs before any predicate is evaluated. */
  private void passCommits(
      Rebase rebase, long startSequence, long endSequence, Runnable catalogCheck) {
    try {
      validator.log.visitCommits(
          startSequence,
          endSequence,
          commit -> {
            cancellationCheck.run();
            rebase.validateAgainst(commit, validator.loader);
          });
      catalogCheck.run();
      rebase.resolveChecks(validator.checker.withCancellationCheck(cancellationCheck));
    } catch (IOException | RuntimeException e) {
      WharfException failure = WharfException.from(e);
      if (Corruption.isMissingObject(failure)) {
        requireRetained(rebase.getTableIds(), startSequence);
      }
      throw failure;
    }
  }

  /** Throws 72000 if a collection may have deleted what the commits after {@code sequence} name. */
  private void requireRetained(Set<Long> tableIds, long sequence) {
    try {
      Snapshot newest = validator.log.readToTail();
      tableIds.forEach(tableId -> newest.requireRetained(tableId, sequence));
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private Snapshot updateOverlay() {
    if (overlay == null) {
      overlay = getBase();
      overlaidCount = 0;
    }
    if (overlaidCount < changes.size()) {
      overlay = overlay.overlay(changes.subList(overlaidCount, changes.size()));
      overlaidCount = changes.size();
    }
    return overlay;
  }
}
