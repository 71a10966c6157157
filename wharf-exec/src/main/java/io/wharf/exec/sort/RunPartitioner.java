package io.wharf.exec.sort;

import io.wharf.exec.spill.Partitioning;
import io.wharf.vector.Batch;

/** Divides every run of a sort into the same number of partitions. Thread-safe. */
interface RunPartitioner {
  Partitioning partitionRun(Batch run, int runIndex);
}
