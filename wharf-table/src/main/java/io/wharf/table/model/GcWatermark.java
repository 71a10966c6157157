package io.wharf.table.model;

/**
 * The limits behind which garbage collection may delete. Both only rise.
 *
 * @param statementSequence a statement that started before this sequence cannot commit
 * @param snapshotSequence the oldest readable snapshot; at most {@code statementSequence}
 */
public record GcWatermark(long statementSequence, long snapshotSequence) {
  public static final GcWatermark NONE = new GcWatermark(0, 0);

  public GcWatermark raiseTo(GcWatermark other) {
    return new GcWatermark(
        Math.max(statementSequence, other.statementSequence),
        Math.max(snapshotSequence, other.snapshotSequence));
  }

  public GcWatermark limitTo(long sequence) {
    return new GcWatermark(
        Math.min(statementSequence, sequence), Math.min(snapshotSequence, sequence));
  }
}
