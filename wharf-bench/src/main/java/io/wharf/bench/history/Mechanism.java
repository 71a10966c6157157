package io.wharf.bench.history;

/**
 * A part of the engine that a workload must be seen to use. Without that evidence, its checks would
 * pass while they test a plain scan.
 */
enum Mechanism {
  DECLARED_VIEW,
  AUTOMATIC_VIEW,
  INLINE_FILE,
  BUCKETED_SCAN,
  UNBUCKETED_FILE_SCAN,
  PURGED_BATCH,
  SECOND_RUN,
  FAILED_SECOND_RUN,
  UPDATE_CONFLICT_BESIDE_UPSERT,
  CONFLICT_AFTER_FILE_INPUT
}
