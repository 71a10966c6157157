package io.wharf.table;

/**
 * The limits behind which garbage collection may delete. Both only rise.
 *
 * @param statementSequence a statement that started before this sequence cannot commit
 * @param snapshotSequence the oldest readable snapshot; at most {@code statementSequence}
 */
public record Fence(long statementSequence, long snapshotSequence) {
  public static final Fence NONE = new Fence(0, 0);

  public Fence raiseTo(Fence other) {
    return new Fence(
        Math.max(statementSequence, other.statementSequence),
        Math.max(snapshotSequence, other.snapshotSequence));
  }

  public Fence limitTo(long sequence) {
    return new Fence(Math.min(statementSequence, sequence), Math.min(snapshotSequence, sequence));
  }
}
