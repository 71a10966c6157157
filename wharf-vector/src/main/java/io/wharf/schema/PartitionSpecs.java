package io.wharf.schema;

import java.util.List;
import java.util.stream.IntStream;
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

  /** Appends the current spec without its buckets, if that is missing. */
  public PartitionSpecs {
    List<PartitionField> unbucketed = removeBuckets(specs.get(currentId));
    if (!specs.contains(unbucketed)) {
      specs = Stream.concat(specs.stream(), Stream.of(unbucketed)).toList();
    }
  }

  public static List<PartitionField> removeBuckets(List<PartitionField> spec) {
    return spec.stream().filter(field -> !field.isBucket()).toList();
  }

  /** Returns the spec of new rows that are too few for the buckets of the current one. */
  public int getUnbucketedId() {
    List<PartitionField> current = getSpec(currentId);
    List<PartitionField> unbucketed = removeBuckets(current);
    return unbucketed.size() == current.size() ? currentId : specs.indexOf(unbucketed);
  }

  /**
   * Returns those of {@code values}, one for each field of the current spec, that are no buckets.
   */
  public <T> List<T> removeBucketValues(List<T> values) {
    List<PartitionField> current = getSpec(currentId);
    return IntStream.range(0, values.size())
        .filter(index -> !current.get(index).isBucket())
        .mapToObj(values::get)
        .toList();
  }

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
