/**
 * Table scans.
 *
 * <pre>
 * file      statistics, key index        TableScan, MorselReader
 * segment   statistics, block and page bounds, deleted rows
 *           range kernels, key sets, residual predicates      SegmentFilter, on one RowMask
 * batch     unpack or decode the surviving rows               ColumnCursor
 * </pre>
 *
 * <p>Invariant: every step but the last only removes rows from a mask over the segment's positions,
 * so a row's position never depends on what was skipped. A predicate that can fail sees only live
 * rows that passed the conjuncts before it.
 */
@NullMarked
package io.wharf.exec.scan;

import org.jspecify.annotations.NullMarked;
