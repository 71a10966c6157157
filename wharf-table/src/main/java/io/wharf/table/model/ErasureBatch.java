package io.wharf.table.model;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive ERASE statements on one table, which are purged together. It holds no key.
 *
 * @param purgeSequence the first snapshot in which no file holds an erased row; 0 before REWRITTEN
 * @param expiryMillis from when a collector gives up the history before {@code purgeSequence}
 * @param stateMillis when the batch reached {@code state}
 * @param writtenBytes the size of the files that its purge wrote
 * @param originSequence {@code firstSequence}, or that of an earlier ERASE on another table that
 *     the batch repeats
 * @param firstRunningMillis the warehouse's running time at {@code firstSequence}
 * @param stateRunningMillis the warehouse's running time when the batch reached {@code state}
 */
public record ErasureBatch(
    String tableName,
    long firstSequence,
    long lastSequence,
    long firstMillis,
    long keyCount,
    State state,
    long stateMillis,
    long purgeSequence,
    long expiryMillis,
    long writtenBytes,
    long originSequence,
    long firstRunningMillis,
    long stateRunningMillis) {
  /** This long before the deadline, history and older reservations give way. */
  public static final Duration EXPIRY_LEAD = Duration.ofHours(4);

  /** The stages of a purge, in order. In all of them, queries do not return the erased rows. */
  public enum State {
    /** The next ERASE joins the batch. */
    OPEN,
    /** Files are being rewritten. */
    CLOSED,
    /** Only history and caches hold the rows. */
    REWRITTEN,
    /** Nothing holds the rows, except for the table's {@link ResidualCopy}s. */
    PURGED
  }

  /** Returns {@code batches} with one more ERASE, which joins the last one if that is open. */
  public static List<ErasureBatch> addErasure(
      List<ErasureBatch> batches,
      String tableName,
      long sequence,
      LogTime time,
      Change.Erase erase) {
    long nowMillis = time.timestampMillis();
    List<ErasureBatch> next = new ArrayList<>(batches);
    ErasureBatch open =
        !next.isEmpty() && next.getLast().state == State.OPEN ? next.removeLast() : null;
    long originSequence = erase.originSequence() > 0 ? erase.originSequence() : sequence;
    long originMillis = erase.originMillis() > 0 ? erase.originMillis() : nowMillis;
    next.add(
        new ErasureBatch(
            tableName,
            open == null ? sequence : open.firstSequence,
            sequence,
            open == null ? originMillis : Math.min(originMillis, open.firstMillis),
            erase.keyCount() + (open == null ? 0 : open.keyCount),
            State.OPEN,
            nowMillis,
            0,
            0,
            0,
            open == null ? originSequence : Math.min(originSequence, open.originSequence),
            open == null ? time.runningMillis() : open.firstRunningMillis,
            time.runningMillis()));
    return List.copyOf(next);
  }

  /** Returns this batch after {@code step}, which is logged at {@code sequence}. */
  public ErasureBatch advance(Change.AdvancePurge step, long sequence, LogTime time) {
    if (lastSequence > step.lastSequence()) {
      return this;
    }
    if (state == State.REWRITTEN && step.state() == State.REWRITTEN) {
      return new ErasureBatch(
          tableName,
          firstSequence,
          lastSequence,
          firstMillis,
          keyCount,
          state,
          stateMillis,
          purgeSequence,
          Math.min(expiryMillis, step.expiryMillis()),
          writtenBytes,
          originSequence,
          firstRunningMillis,
          stateRunningMillis);
    }
    if (step.state().compareTo(state) <= 0
        || (state == State.OPEN && step.state() != State.CLOSED)) {
      return this;
    }
    boolean isRewrite = step.state() == State.REWRITTEN;
    return new ErasureBatch(
        tableName,
        firstSequence,
        lastSequence,
        firstMillis,
        keyCount,
        step.state(),
        time.timestampMillis(),
        isRewrite ? sequence : purgeSequence,
        isRewrite ? step.expiryMillis() : expiryMillis,
        writtenBytes + step.writtenBytes(),
        originSequence,
        firstRunningMillis,
        time.runningMillis());
  }

  /**
   * Returns whether a collection behind the watermark {@code oldestSequence} completes the purge.
   */
  public boolean isRemovable(long oldestSequence) {
    return state == State.REWRITTEN && purgeSequence <= oldestSequence;
  }

  /** Returns whether the table's current files may hold the erased rows, as deleted ones. */
  public boolean isInLiveFiles() {
    return state.compareTo(State.REWRITTEN) < 0;
  }

  /** Returns the purge sequence of the last PURGED batch, or 0 if there is none. */
  public static long getLastPurgeSequence(List<ErasureBatch> batches) {
    return batches.stream()
        .filter(batch -> batch.state == State.PURGED)
        .mapToLong(ErasureBatch::purgeSequence)
        .reduce(0, Math::max);
  }

  /** Returns whether nothing holds the rows, given {@code ResidualCopies.computeFirstSequence}. */
  public boolean isComplete(long firstCopySequence) {
    return state == State.PURGED && purgeSequence < firstCopySequence;
  }

  /** Moves the times after {@code nowMillis} back to it, and the expiry with its state's. */
  public ErasureBatch limitTimes(long nowMillis) {
    long excessMillis = Math.max(0, stateMillis - nowMillis);
    return new ErasureBatch(
        tableName,
        firstSequence,
        lastSequence,
        Math.min(firstMillis, nowMillis),
        keyCount,
        state,
        stateMillis - excessMillis,
        purgeSequence,
        Math.max(0, expiryMillis - excessMillis),
        writtenBytes,
        originSequence,
        firstRunningMillis,
        stateRunningMillis);
  }

  public ErasureBatch withStateMillis(long nowMillis) {
    return new ErasureBatch(
        tableName,
        firstSequence,
        lastSequence,
        firstMillis,
        keyCount,
        state,
        nowMillis,
        purgeSequence,
        expiryMillis,
        writtenBytes,
        originSequence,
        firstRunningMillis,
        stateRunningMillis);
  }

  /** A null {@code table} was dropped, and its purge is due a day after it was rewritten. */
  public boolean isOverdue(
      @Nullable TableDefinition table, long firstCopySequence, long nowMillis) {
    return !isComplete(firstCopySequence) && nowMillis > getDueMillis(table);
  }

  /** Returns {@code expiryMillis}, or an earlier time if the deadline has been lowered since. */
  public long getExpiryMillis(@Nullable TableDefinition table) {
    return Math.min(expiryMillis, getLatestExpiryMillis(table));
  }

  public long getLatestExpiryMillis(@Nullable TableDefinition table) {
    return getDueMillis(table) - EXPIRY_LEAD.toMillis();
  }

  public long getDueMillis(@Nullable TableDefinition table) {
    return table == null ? stateMillis + Duration.ofDays(1).toMillis() : getDeadlineMillis(table);
  }

  public long getDeadlineMillis(TableDefinition table) {
    return getDeadlineMillis(table.getProperty(TableProperty.PURGE_DEADLINE_DAYS));
  }

  public long getDeadlineMillis(int deadlineDays) {
    return firstMillis + Duration.ofDays(deadlineDays).toMillis();
  }
}
