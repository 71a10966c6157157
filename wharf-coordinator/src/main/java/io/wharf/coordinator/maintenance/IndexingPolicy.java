package io.wharf.coordinator.maintenance;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.KeyIndexWriter;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/**
 * Chooses the spanning indexes to build, merge and drop. New files get a small index, and indexes
 * merge in size tiers, so a lookup probes few of them and an entry is copied a logarithmic number
 * of times. journal/spanning-index.md has the alternatives.
 */
final class IndexingPolicy {
  /** A worker sorts a run in memory. Only a run of one file is larger. */
  private static final long MAX_RUN_ENTRY_COUNT = 1 << 22;

  /** A larger file is not indexed. */
  private static final long MAX_FILE_ENTRY_COUNT = 1 << 25;

  private static final int MAX_RUN_FILE_COUNT = 2048;
  private static final int MIN_DIVIDED_RUN_FILE_COUNT = 16;
  static final int MAX_INPUT_COUNT = 32;
  private static final int MAX_INDEX_FILE_COUNT = MAX_RUN_FILE_COUNT * MAX_INPUT_COUNT;
  private static final long MAX_INDEX_ENTRY_COUNT = 1L << 35;

  /** Each tier holds indexes up to this many times larger, and merges once it has as many. */
  private static final int TIER_RATIO = 4;

  /** A table that has an index gets another for this part of {@code spanning_index_min_files}. */
  private static final int INCREMENT_RATIO = 128;

  /** An index loses the keys of removed files once it is this old, or they are half of it. */
  private static final Duration REMOVED_FILE_RETENTION = Duration.ofDays(1);

  /** Replaces {@code indexes} by one that covers their live files and those of {@code runs}. */
  record Job(List<SpanningIndex> indexes, List<List<FileVersion>> runs) {
    /**
     * Returns up to {@code taskCount} smaller runs if there are fewer. A task reads its files one
     * after another, and lookups ask the workers of all of them until the job commits.
     */
    List<List<FileVersion>> divideRuns(int taskCount) {
      List<List<FileVersion>> divided = new ArrayList<>();
      for (List<FileVersion> run : runs) {
        int partCount =
            Math.max(1, Math.min(taskCount / runs.size(), run.size() / MIN_DIVIDED_RUN_FILE_COUNT));
        run.stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(run.size(), partCount)))
            .forEach(divided::add);
      }
      return divided;
    }
  }

  private final TableState table;
  private final TableDefinition definition;
  private final Map<Long, Integer> liveFileCounts;

  IndexingPolicy(TableState table) {
    this.table = table;
    definition = table.getDefinition();
    liveFileCounts = table.countCoveredFiles(Map.of());
  }

  /** Returns the indexes that cover no live file, or other columns than the table's. */
  List<SpanningIndex> listUselessIndexes() {
    return table.getSpanningIndexes().stream()
        .filter(
            index ->
                getLiveFileCount(index) == 0
                    || !index.fieldIds().equals(definition.indexFieldIds()))
        .toList();
  }

  /**
   * Returns independent jobs, merges first.
   *
   * @param purgeSequence a running purge will drop the indexes that were read before this, so they
   *     are not merged with newer ones
   */
  List<Job> chooseJobs(long purgeSequence, long nowMillis) {
    List<Job> jobs = new ArrayList<>();
    Map<Integer, List<SpanningIndex>> tiers = new TreeMap<>();
    for (SpanningIndex index : table.getSpanningIndexes()) {
      if (index.readSequence() < purgeSequence) {
        continue;
      }
      if (shouldDropRemovedFiles(index, nowMillis)) {
        jobs.add(new Job(List.of(index), List.of()));
      } else if (index.getEntryCount() <= MAX_INDEX_ENTRY_COUNT / TIER_RATIO
          && index.fileIds().length <= MAX_INDEX_FILE_COUNT / TIER_RATIO) {
        int tier =
            SpanningIndex.countBits(index.getEntryCount()) / SpanningIndex.countBits(TIER_RATIO);
        tiers.computeIfAbsent(tier, _ -> new ArrayList<>()).add(index);
      }
    }
    tiers.values().forEach(tier -> addMerges(tier, jobs));
    addRuns(jobs, FastPath.SPANNING_INDEX.getDefaultThreshold());
    return jobs;
  }

  /**
   * Returns jobs that replace the indexes that the purge of {@code purgeSequence} would drop, and
   * that cover the purge's outputs.
   */
  List<Job> choosePurgeJobs(long purgeSequence) {
    List<Job> jobs = new ArrayList<>();
    for (SpanningIndex index : table.getSpanningIndexes()) {
      if (index.readSequence() < purgeSequence
          && index.fieldIds().equals(definition.indexFieldIds())
          && getLiveFileCount(index) > 0
          && getLiveFileCount(index) < index.fileIds().length) {
        jobs.add(new Job(List.of(index), List.of()));
      }
    }
    // A background round may have covered all but a few of the outputs.
    addRuns(jobs, 1);
    return jobs;
  }

  private void addRuns(List<Job> jobs, long minFileCount) {
    listRuns(minFileCount).stream()
        .gather(Gatherers.windowFixed(MAX_INPUT_COUNT))
        .forEach(runs -> jobs.add(new Job(List.of(), runs)));
  }

  private boolean shouldDropRemovedFiles(SpanningIndex index, long nowMillis) {
    boolean isOld = nowMillis - index.createdMillis() >= REMOVED_FILE_RETENTION.toMillis();
    int removedCount = index.fileIds().length - getLiveFileCount(index);
    return removedCount > (isOld ? 0 : getLiveFileCount(index));
  }

  /** Neighbours in time are merged, so that a predicate on a date excludes whole indexes. */
  private static void addMerges(List<SpanningIndex> tier, List<Job> jobs) {
    tier.sort(Comparator.comparingLong(SpanningIndex::createdMillis));
    for (List<SpanningIndex> group :
        divide(
            tier,
            SpanningIndex::getEntryCount,
            MAX_INDEX_ENTRY_COUNT,
            MAX_INPUT_COUNT,
            index -> index.fileIds().length)) {
      if (group.size() >= TIER_RATIO) {
        jobs.add(new Job(group, List.of()));
      }
    }
  }

  /** Returns no run while a lookup in the uncovered files is cheap. */
  private List<List<FileVersion>> listRuns(long minFileCount) {
    if (definition.indexFieldIds().isEmpty()) {
      return List.of();
    }
    List<FileVersion> files = new ArrayList<>(table.listUncoveredFiles());
    files.removeIf(file -> countEntries(file) > MAX_FILE_ENTRY_COUNT);
    int minCost = definition.getProperty(TableProperty.SPANNING_INDEX_MIN_FILES);
    if (files.size() < minFileCount
        || files.stream().mapToLong(this::estimateLookupCost).sum()
            < (table.getSpanningIndexes().isEmpty() ? minCost : minCost / INCREMENT_RATIO)) {
      return List.of();
    }
    files.sort(Comparator.comparingLong(FileVersion::firstRowId));
    return divide(files, this::countEntries, MAX_RUN_ENTRY_COUNT, MAX_RUN_FILE_COUNT, _ -> 1);
  }

  /** Counts in probes of a file's own index. A file without one is scanned. */
  private long estimateLookupCost(FileVersion version) {
    return version.file().indexedFieldIds().containsAll(definition.indexFieldIds())
        ? 1
        : Math.ceilDiv(version.file().rowCount(), KeyIndexWriter.MIN_ROW_COUNT);
  }

  private long countEntries(FileVersion file) {
    return (long) file.getLiveRowCount() * definition.indexFieldIds().size();
  }

  private int getLiveFileCount(SpanningIndex index) {
    return liveFileCounts.getOrDefault(index.id(), 0);
  }

  /** Divides {@code items} into consecutive groups, of which only single items exceed a limit. */
  private static <T> List<List<T>> divide(
      List<T> items,
      ToLongFunction<T> countEntries,
      long maxEntryCount,
      int maxItemCount,
      ToLongFunction<T> countFiles) {
    List<List<T>> groups = new ArrayList<>();
    long entryCount = 0;
    long fileCount = 0;
    for (T item : items) {
      entryCount += countEntries.applyAsLong(item);
      fileCount += countFiles.applyAsLong(item);
      if (groups.isEmpty()
          || entryCount > maxEntryCount
          || fileCount > MAX_INDEX_FILE_COUNT
          || groups.getLast().size() == maxItemCount) {
        groups.add(new ArrayList<>());
        entryCount = countEntries.applyAsLong(item);
        fileCount = countFiles.applyAsLong(item);
      }
      groups.getLast().add(item);
    }
    return groups;
  }
}
