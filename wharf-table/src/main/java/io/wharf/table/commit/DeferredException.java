package io.wharf.table.commit;

/** The committer's critical section met work that exceeds its bound, so the statement must wait. */
final class DeferredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DeferredException() {
    super(null, null, false, false);
  }
}
