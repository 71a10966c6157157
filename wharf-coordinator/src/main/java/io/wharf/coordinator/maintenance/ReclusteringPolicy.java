package io.wharf.coordinator.maintenance;

import io.wharf.rpc.ShardAssignment;
import io.wharf.schema.Bucketing;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rewrites that bring files into their table's current layout.
 *
 * <p>A file whose partitions differ in more than their buckets moves in two steps, first to the
 * current partitions and then to their buckets. One step would write the product of both counts.
 */
final class ReclusteringPolicy {
  /** The position map of a rewrite has 4 bytes for each row. */
  private static final int MAX_ROWS_PER_GROUP = 8 << 20;

  /** The partitions of a rewrite's outputs. */
  enum Layout {
    /** That of the inputs, which have only one. */
    KEPT,
    /** The current ones without their buckets. */
    UNBUCKETED,
    CURRENT
  }

  record Group(List<FileVersion> inputs, Layout layout) {}

  private final TableDefinition table;
  private final PartitionSpecs specs;
  private final @Nullable Bucketing placement;

  /** By spec id, whether the spec differs from the current one at most in its buckets. */
  private final boolean[] hasCurrentPartitions;

  /** {@code placement} is null unless the table's buckets decide the shards of its files. */
  ReclusteringPolicy(TableDefinition table, @Nullable Bucketing placement) {
    this.table = table;
    this.specs = table.partitionSpecs();
    this.placement = placement;
    Set<PartitionField> current = Set.copyOf(PartitionSpecs.removeBuckets(table.partitioning()));
    hasCurrentPartitions = new boolean[specs.specs().size()];
    for (int specId = 0; specId < hasCurrentPartitions.length; specId++) {
      hasCurrentPartitions[specId] =
          current.equals(Set.copyOf(PartitionSpecs.removeBuckets(specs.getSpec(specId))));
    }
  }

  /** Returns the rewrites of the files whose partitions differ in more than their buckets. */
  List<Group> chooseRepartitioning(List<FileVersion> files) {
    return packGroups(files, file -> !hasCurrentPartitions(file)).stream()
        .map(inputs -> new Group(inputs, Layout.UNBUCKETED))
        .toList();
  }

  /** Returns the rewrites that finish the layout of the other files, however few their rows are. */
  List<Group> chooseAllClustering(List<FileVersion> files) {
    return packGroups(files, file -> hasCurrentPartitions(file) && !isClustered(file)).stream()
        .map(inputs -> new Group(inputs, Layout.CURRENT))
        .toList();
  }

  /**
   * Returns the rewrites that maintenance makes. Rows wait without buckets until they fill a file
   * in each, and a file whose order was never recorded keeps it.
   */
  List<Group> chooseAutomaticGroups(List<FileVersion> files) {
    List<Group> groups = new ArrayList<>();
    for (List<FileVersion> inputs :
        packGroups(
            files,
            file ->
                hasCurrentPartitions(file)
                    && (file.partitionSpecId() != specs.currentId() || hasOtherOrder(file)))) {
      DataFile first = inputs.getFirst().file();
      if (first.partitionSpecId() == specs.currentId() || fillsBuckets(inputs)) {
        groups.add(new Group(inputs, Layout.CURRENT));
      } else if (first.partitionSpecId() != specs.getUnbucketedId()) {
        groups.add(new Group(inputs, Layout.UNBUCKETED));
      }
    }
    groups.addAll(chooseRepartitioning(files));
    return groups;
  }

  /** Returns the layout in which OPTIMIZE compacts {@code inputs}, which are of one partition. */
  Layout chooseLayout(List<FileVersion> inputs) {
    int specId = inputs.getFirst().file().partitionSpecId();
    return specId != specs.currentId() && specId == specs.getUnbucketedId() && fillsBuckets(inputs)
        ? Layout.CURRENT
        : Layout.KEPT;
  }

  private boolean fillsBuckets(List<FileVersion> inputs) {
    return inputs.stream().mapToLong(FileVersion::getLiveRowCount).sum()
        >= Bucketing.getMinFileRowCount(table) * countBuckets();
  }

  /** Returns about the most files that {@code group} writes for each of its current partitions. */
  long estimateOutputCount(Group group) {
    return group.layout() != Layout.CURRENT
            || specs.currentId() == group.inputs().getFirst().file().partitionSpecId()
        ? 1
        : countBuckets();
  }

  private long countBuckets() {
    return table.partitioning().stream()
        .filter(PartitionField::isBucket)
        .mapToLong(PartitionField::bucketCount)
        .reduce(1, (left, right) -> Math.min(left * right, Integer.MAX_VALUE));
  }

  private boolean hasCurrentPartitions(DataFile file) {
    return hasCurrentPartitions[file.partitionSpecId()];
  }

  private boolean isClustered(DataFile file) {
    return file.adoption() == null
        && file.partitionSpecId() == specs.currentId()
        && (placement == null || ShardAssignment.getShard(file.id()) == file.findBucket(placement))
        && (table.sortFieldIds().isEmpty() || (file.sortFieldIds() != null && !hasOtherOrder(file)))
        && (!FastPath.KEY_INDEX.admits(file.rowCount())
            || file.indexedFieldIds().containsAll(table.indexFieldIds()));
  }

  private boolean hasOtherOrder(DataFile file) {
    List<Integer> recorded = file.sortFieldIds();
    List<Integer> expected = table.sortFieldIds();
    return recorded != null
        && !recorded.subList(0, Math.min(recorded.size(), expected.size())).equals(expected);
  }

  /** Packs the selected files of each partition, and puts the most recently written ones first. */
  private static List<List<FileVersion>> packGroups(
      List<FileVersion> files, Predicate<DataFile> isSelected) {
    return CompactionPolicy.listPartitions(
            files.stream().filter(version -> isSelected.test(version.file())).toList())
        .stream()
        .sorted(
            Comparator.comparingLong(
                partition ->
                    -partition.stream().mapToLong(FileVersion::dataSequence).max().orElseThrow()))
        .flatMap(partition -> CompactionPolicy.packFiles(partition, MAX_ROWS_PER_GROUP).stream())
        .toList();
  }
}
