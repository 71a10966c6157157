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
  PURGED_BATCH
}
