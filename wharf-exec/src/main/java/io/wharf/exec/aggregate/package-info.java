/**
 * Hash aggregation.
 *
 * <p>A {@link io.wharf.exec.aggregate.GroupedAggregator} is single-threaded and usable by itself: a
 * {@link io.wharf.exec.aggregate.GroupTable} numbers the keys, and one {@link
 * io.wharf.exec.aggregate.Accumulator} for each call keeps columnar state by group number. Every
 * accumulator has a mergeable state column, so the exchange of partial results, the merging of
 * threads' results and spilling are one mechanism.
 */
@NullMarked
package io.wharf.exec.aggregate;

import org.jspecify.annotations.NullMarked;
