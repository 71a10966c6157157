package io.wharf.exec.result;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.storage.file.FileVersion;
import org.jspecify.annotations.Nullable;

/** Merges the states of one file's morsels, and caches them after the last. Thread-safe. */
final class FileStatesBuilder {
  private static final int MAX_GROUP_COUNT = 1 << 14;
  private static final long MAX_AGGREGATOR_BYTES = 4 << 20;

  /** States that grow with their rows, such as distinct sets, cost more to copy than to compute. */
  private static final long MAX_BYTES_PER_GROUP = 2048;

  private static final long MAX_FIXED_BYTES = 96 << 10;

  /** An entry must be much smaller than the columns that it stands for. */
  private static final int MAX_BYTES_PER_FILE_ROW = 2;

  private final CachedPipeline pipeline;
  private final FileVersion version;

  @GuardedBy("this")
  private int remainingMorselCount;

  @GuardedBy("this")
  private boolean rejected;

  /** Null before the first morsel, after the last, and once the entry is rejected. */
  @GuardedBy("this")
  private @Nullable GroupedAggregator total;

  FileStatesBuilder(CachedPipeline pipeline, FileVersion version, int morselCount) {
    this.pipeline = pipeline;
    this.version = version;
    this.remainingMorselCount = morselCount;
  }

  static boolean isTooLarge(GroupedAggregator aggregator) {
    return aggregator.getGroupCount() > MAX_GROUP_COUNT
        || aggregator.getRetainedBytes()
            > Math.min(
                MAX_AGGREGATOR_BYTES,
                MAX_FIXED_BYTES + MAX_BYTES_PER_GROUP * aggregator.getGroupCount());
  }

  /** Returns whether the remaining morsels are better aggregated with those of other files. */
  synchronized boolean isAbandoned() {
    return rejected || !pipeline.usesEntries();
  }

  /** Takes ownership of the aggregator of one whole morsel. */
  synchronized void addMorsel(GroupedAggregator morsel) {
    if (rejected) {
      return;
    }
    GroupedAggregator merged = total == null ? morsel : total;
    if (total != null) {
      merged.addStatesOf(morsel);
    }
    total = merged;
    if (isTooLarge(merged)) {
      reject();
    } else if (--remainingMorselCount == 0) {
      total = null;
      offerStates(GroupStates.copyOf(merged));
    }
  }

  synchronized void reject() {
    if (!rejected) {
      rejected = true;
      total = null;
      pipeline.admitEntry(version, null);
    }
  }

  private void offerStates(GroupStates states) {
    if (states.retainedBytes() > (long) MAX_BYTES_PER_FILE_ROW * version.file().rowCount()
        || !GroupStates.reducesRows(states.groupCount(), states.rowCount())) {
      reject();
    } else {
      pipeline.admitEntry(version, states);
    }
  }
}
