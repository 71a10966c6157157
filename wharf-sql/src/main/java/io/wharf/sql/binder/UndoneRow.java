package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;

/** What has happened to a row that RESTORE or REVERT considers. */
public enum UndoneRow {
  /** It needs no change: it has its old values again, or it was erased. */
  UNAFFECTED,
  /** The commit inserted it. */
  INSERTED,
  /** The commit updated it, and kept its erase key. */
  UPDATED,
  /** The commit changed its erase key. */
  REASSIGNED,
  /** The commit changed its erase key, and its old version was erased since. */
  REASSIGNED_FROM_ERASED,
  /** The undone commits deleted it. */
  DELETED,
  /** Like {@link #DELETED}, for a row that no unique key identifies. Only REVERT reports it. */
  DELETED_WITHOUT_KEY,
  /** A later commit updated it. */
  UPDATED_LATER,
  /** A later commit deleted it, or the row that replaced it. */
  DELETED_LATER,
  /**
   * The commit inserted it, perhaps in place of a row that it deleted, and a later commit deleted
   * it.
   */
  INSERTED_AND_DELETED,
  /** Like {@link #INSERTED_AND_DELETED}, for a row that no unique key identifies. */
  INSERTED_AND_DELETED_WITHOUT_KEY;

  Expression createCode() {
    return PlanBuilders.createInteger(ordinal());
  }
}
