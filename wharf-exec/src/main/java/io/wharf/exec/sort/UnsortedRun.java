package io.wharf.exec.sort;

import io.wharf.vector.Batch;
import java.util.function.Supplier;

/** Rows in any order, in memory or spilled. {@code byteCount} is their size in memory. */
record UnsortedRun(Supplier<Batch> rows, int rowCount, long byteCount) {}
