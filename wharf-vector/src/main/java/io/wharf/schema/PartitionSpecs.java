package io.wharf.schema;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every partitioning that a table has had. A data file keeps the one that it was written with.
 *
 * @param specs distinct, and only ever appended to; a spec's id is its index
 * @param currentId the spec of new rows
 */
public record PartitionSpecs(List<List<PartitionField>> specs, int currentId) {
  public static final PartitionSpecs UNPARTITIONED = of(List.of());

  public static PartitionSpecs of(List<PartitionField> spec) {
    return new PartitionSpecs(List.of(spec), 0);
  }

  public List<PartitionField> getSpec(int specId) {
    return specs.get(specId);
  }

  /** Returns the first bucket field of the current spec, or null if it has none. */
  public @Nullable PartitionField findBucketField() {
    return getSpec(currentId).stream().filter(PartitionField::isBucket).findFirst().orElse(null);
  }

  /** Makes {@code spec} the current one, under its former id if it has one. */
  public PartitionSpecs withCurrent(List<PartitionField> spec) {
    List<List<PartitionField>> all =
        Stream.concat(specs.stream(), Stream.of(spec)).distinct().toList();
    return new PartitionSpecs(all, all.indexOf(spec));
  }
}
