/**
 * Incremental materialized views, declared or automatic: the partial aggregates of each partition,
 * as a base and signed deltas.
 *
 * <pre>
 * write -> DeltaService --- deltas ---.          .- ViewBuilder: scans, or copies from the leader
 *                                     v          v
 * log entry -> ViewRegistry -> View: a Segment for each partition &lt;-> SegmentStore
 *                                     |
 * query -> ShapeExtractor -> ViewMatch -> ViewReader: base + deltas, and a scan of the rest
 * </pre>
 *
 * <p>Invariant: a segment lists every commit that changed its partition after its base. So it gives
 * the exact states of any later snapshot, or none, and then the partition is scanned. Every limit,
 * failure and lost message only removes segments. See journal/materialized-views.md.
 */
@NullMarked
package io.wharf.coordinator.view;

import org.jspecify.annotations.NullMarked;
