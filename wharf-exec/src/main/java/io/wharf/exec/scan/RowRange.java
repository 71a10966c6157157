package io.wharf.exec.scan;

/**
 * A part of a file: the segments whose first position is in [start, end). So adjacent ranges divide
 * the rows exactly, wherever they meet.
 */
public record RowRange(int start, int end) {
  public static final RowRange ALL = new RowRange(0, Integer.MAX_VALUE);
}
