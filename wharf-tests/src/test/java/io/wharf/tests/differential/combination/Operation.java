package io.wharf.tests.differential.combination;

/**
 * One thing that a user does. To add one, implement this and list it in {@link ScriptGenerator}. An
 * instance serves one script, and may remember its earlier steps.
 */
interface Operation {
  /** Where an operation may occur. Each scope includes the earlier ones. */
  enum Scope {
    /** While no session has a transaction block. */
    AUTOCOMMIT,
    /** In or beside a transaction block at the default isolation level. */
    TRANSACTION,
    /** In or beside a pinned snapshot, for which the model must need no DDL. */
    PINNED_SNAPSHOT
  }

  /** Adds the steps, or nothing if the script has no occasion for the operation yet. */
  void addSteps(ScriptBuilder script);
}
