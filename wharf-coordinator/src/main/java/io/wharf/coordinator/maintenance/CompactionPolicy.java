package io.wharf.coordinator.maintenance;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.KeyGap;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the files to rewrite together. A group is one partition's files, with at most a target
 * file's live rows and bytes unless it is a single file.
 */
final class CompactionPolicy {
  /**
   * Keeping a file costs scans about as much as this many rows, so smaller files all count as this
   * size.
   */
  private static final int FILE_COST_ROWS = 8192;

  /** A file of few rows that is larger than this is tiered by its bytes. */
  private static final long SMALL_FILE_BYTES = 8 << 20;

  private static final int MIN_FILES_IN_BUSY_PARTITION = 8;
  private static final int MAX_FILES_PER_GROUP = 512;
  private static final double MAX_DELETED_FRACTION = 0.2;

  private CompactionPolicy() {}

  /**
   * Returns the rewrites that pay for themselves, best first. Files merge in size tiers, so a row
   * is rewritten a logarithmic number of times.
   *
   * @param idleSequence a partition with no newer file is no longer being written, and merges even
   *     two files
   * @param overdueFiles files that must be rewritten to purge their deleted rows
   * @param flushSequence every inline file that was added by then is rewritten
   */
  static List<List<FileVersion>> chooseAutomaticGroups(
      TableState table, long idleSequence, Set<Long> overdueFiles, long flushSequence) {
    int targetRows = table.getDefinition().getProperty(TableProperty.TARGET_FILE_ROWS);
    boolean merges = table.getDefinition().getProperty(TableProperty.AUTO_COMPACTION);
    List<List<FileVersion>> groups = new ArrayList<>();
    for (List<FileVersion> partition : listKeyClusters(table, table.getFiles())) {
      List<FileVersion> tier = selectSmallestTier(partition, targetRows);
      boolean isIdle = tier.stream().allMatch(version -> version.dataSequence() <= idleSequence);
      int mergedCount =
          merges && tier.size() >= (isIdle ? 2 : MIN_FILES_IN_BUSY_PARTITION) ? tier.size() : 0;
      if (mergedCount > 0) {
        groups.add(tier);
      }
      List<FileVersion> flushedFiles = new ArrayList<>();
      for (FileVersion version : partition.subList(mergedCount, partition.size())) {
        if (version.dataSequence() <= flushSequence
            && version.file().inlineContent() != null
            && flushedFiles.size() < MAX_FILES_PER_GROUP) {
          flushedFiles.add(version);
        } else if ((merges && exceedsDeletedRatio(version))
            || overdueFiles.contains(version.file().id())) {
          groups.add(List.of(version));
        }
      }
      if (!flushedFiles.isEmpty()) {
        groups.add(flushedFiles);
      }
    }
    groups.sort(Comparator.comparingDouble(group -> -computeBenefitPerCost(group)));
    return groups;
  }

  /**
   * Returns the rewrites that leave among {@code files} no deleted row, no adopted or inline file,
   * and no two files of a partition that would fit in one.
   */
  static List<List<FileVersion>> chooseAllGroups(TableState table, List<FileVersion> files) {
    int targetRows = table.getDefinition().getProperty(TableProperty.TARGET_FILE_ROWS);
    List<List<FileVersion>> groups = new ArrayList<>();
    for (List<FileVersion> partition : listPartitions(files)) {
      groups.addAll(packFiles(partition, targetRows));
    }
    groups.removeIf(
        group ->
            group.size() == 1
                && group.getFirst().deleted().cardinality() == 0
                && group.getFirst().file().adoption() == null
                && group.getFirst().file().inlineContent() == null);
    return groups;
  }

  /** Returns the smallest tier of each partition of {@code files} that has many such files. */
  static List<List<FileVersion>> chooseCrowdedTiers(TableState table, List<FileVersion> files) {
    int targetRows = table.getDefinition().getProperty(TableProperty.TARGET_FILE_ROWS);
    return listKeyClusters(table, files).stream()
        .map(partition -> selectSmallestTier(partition, targetRows))
        .filter(tier -> tier.size() >= MIN_FILES_IN_BUSY_PARTITION)
        .toList();
  }

  /** Divides the files of a partition into groups, of at most {@code targetRows} if possible. */
  static List<List<FileVersion>> packFiles(List<FileVersion> partition, int targetRows) {
    List<List<FileVersion>> groups = new ArrayList<>();
    List<FileVersion> group = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    for (FileVersion version : partition) {
      if (!group.isEmpty()
          && (rowCount + version.getLiveRowCount() > targetRows
              || byteCount + estimateLiveBytes(version) > DataFile.TARGET_BYTES
              || group.size() == MAX_FILES_PER_GROUP)) {
        groups.add(group);
        group = new ArrayList<>();
        rowCount = 0;
        byteCount = 0;
      }
      group.add(version);
      rowCount += version.getLiveRowCount();
      byteCount += estimateLiveBytes(version);
    }
    groups.add(group);
    return groups;
  }

  /** Returns each partition's files, smallest first. */
  static Collection<List<FileVersion>> listPartitions(List<FileVersion> files) {
    return files.stream()
        .sorted(Comparator.comparingInt(FileVersion::getLiveRowCount))
        .collect(Collectors.groupingBy(version -> version.file().getPartitionKey()))
        .values();
  }

  /** Like {@link #listPartitions}, but divides those with files to merge at a {@link KeyGap}. */
  private static List<List<FileVersion>> listKeyClusters(
      TableState table, List<FileVersion> files) {
    TableDefinition definition = table.getDefinition();
    int targetRows = definition.getProperty(TableProperty.TARGET_FILE_ROWS);
    List<List<FileVersion>> clusters = new ArrayList<>();
    for (List<FileVersion> partition : listPartitions(files)) {
      if (definition.sortFieldIds().isEmpty()
          || selectSmallestTier(partition, targetRows).size() < 2) {
        clusters.add(partition);
      } else {
        clusters.addAll(
            divideAtKeyGap(partition, definition.getField(definition.sortFieldIds().getFirst())));
      }
    }
    return clusters;
  }

  private static Collection<List<FileVersion>> divideAtKeyGap(List<FileVersion> files, Field key) {
    long[] lows = new long[files.size()];
    long[] highs = new long[files.size()];
    for (int index = 0; index < lows.length; index++) {
      ColumnStatistics statistics = PackedStatistics.find(files.get(index).file(), key);
      if (statistics == null
          || !(statistics.minimum() instanceof Value.LongValue(long low))
          || !(statistics.maximum() instanceof Value.LongValue(long high))) {
        return List.of(files);
      }
      lows[index] = low;
      highs[index] = high;
    }
    KeyGap gap =
        new KeyGap(
            Arrays.stream(lows).min().orElseThrow(), Arrays.stream(highs).max().orElseThrow());
    List<FileVersion> lowerFiles = new ArrayList<>();
    List<FileVersion> upperFiles = new ArrayList<>();
    for (int index = 0; index < lows.length; index++) {
      gap.addRows(lows[index], highs[index], files.get(index).getLiveRowCount());
      (gap.isLower(lows[index]) ? lowerFiles : upperFiles).add(files.get(index));
    }
    return gap.isWide() ? List.of(lowerFiles, upperFiles) : List.of(files);
  }

  /**
   * Returns the smallest files, as long as each is no larger than twice those before it together.
   */
  private static List<FileVersion> selectSmallestTier(List<FileVersion> partition, int targetRows) {
    long rowCount = 0;
    long byteCount = 0;
    int fileCount = 0;
    for (FileVersion version : partition) {
      int size = version.getLiveRowCount();
      if (fileCount == MAX_FILES_PER_GROUP
          || rowCount + size > targetRows
          || byteCount + estimateLiveBytes(version) > DataFile.TARGET_BYTES
          || (fileCount > 0
              && (size > Math.max(FILE_COST_ROWS, 2 * rowCount)
                  || (size <= FILE_COST_ROWS
                      && estimateLiveBytes(version)
                          > Math.max(SMALL_FILE_BYTES, 2 * byteCount))))) {
        break;
      }
      rowCount += size;
      byteCount += estimateLiveBytes(version);
      fileCount++;
    }
    return partition.subList(0, fileCount);
  }

  private static long estimateLiveBytes(FileVersion version) {
    return (long)
        ((double) version.file().byteSize()
            * version.getLiveRowCount()
            / Math.max(1, version.file().rowCount()));
  }

  private static boolean exceedsDeletedRatio(FileVersion version) {
    return version.deleted().cardinality()
        > Math.max(FILE_COST_ROWS / 8.0, MAX_DELETED_FRACTION * version.file().rowCount());
  }

  private static double computeBenefitPerCost(List<FileVersion> group) {
    long deletedRows = group.stream().mapToLong(version -> version.deleted().cardinality()).sum();
    long liveRows = group.stream().mapToLong(FileVersion::getLiveRowCount).sum();
    return (double) (deletedRows + (group.size() - 1L) * FILE_COST_ROWS)
        / (liveRows + FILE_COST_ROWS);
  }
}
