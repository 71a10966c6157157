package io.wharf.sql.plan;

/** The state of a table that a scan reads. Only {@link Current} has a read set. */
public sealed interface ScanVersion {
  /** The statement's snapshot. */
  record Current() implements ScanVersion {
    @Override
    public String toString() {
      return "current version";
    }
  }

  /** The statement's snapshot, without a read set. */
  record Unvalidated() implements ScanVersion {
    @Override
    public String toString() {
      return "current version, not validated";
    }
  }

  /** The committed snapshot {@code sequence}. */
  record Past(long sequence) implements ScanVersion {
    @Override
    public String toString() {
      return "version " + sequence;
    }
  }

  /**
   * A superset of the row versions that changed a row's erase key after {@code start}, up to {@code
   * end}. It is empty if no key was erased in between.
   */
  record Reassigned(Past start, ScanVersion end) implements ScanVersion {
    @Override
    public String toString() {
      return "erase keys assigned from " + start + " to " + end;
    }
  }

  /** The state after the first {@code commitCount} commits of the log entry {@code sequence}. */
  record WithinEntry(long sequence, int commitCount) implements ScanVersion {
    @Override
    public String toString() {
      return "version " + sequence + " after " + commitCount + " commits";
    }
  }

  /**
   * A superset of the row versions that RESTORE and REVERT have inserted under their old row ids,
   * from {@code start} to the statement's snapshot. Some may have been deleted since.
   */
  record Reinserted(Past start) implements ScanVersion {
    @Override
    public String toString() {
      return "rows reinserted after " + start;
    }
  }

  /** The files that the statement has written, in the checks that follow it. */
  record Written() implements ScanVersion {
    @Override
    public String toString() {
      return "new files";
    }
  }

  /** The deleted rows of the files that the coordinator lists. No SQL statement reads them. */
  record Deleted() implements ScanVersion {
    @Override
    public String toString() {
      return "deleted rows";
    }
  }

  /**
   * The rows of {@code included} whose file and position are not live in {@code excluded}. That
   * includes rows that a rewrite has only moved.
   */
  record Difference(ScanVersion included, ScanVersion excluded) implements ScanVersion {
    @Override
    public String toString() {
      return included + " except " + excluded;
    }
  }
}
