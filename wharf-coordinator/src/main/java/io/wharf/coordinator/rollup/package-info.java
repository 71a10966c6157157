/**
 * The rollup cache: a coordinator's partial aggregates of whole partitions, kept across commits.
 *
 * <pre>
 * log entry -> ChangeLog -> Partition: its recent PartitionChanges &lt;- rows - ChangeFetcher
 *                                           |
 * query -> RollupCache -> RollupLookup: entry + changed rows, or else a scan of the partition
 * </pre>
 *
 * <p>An entry holds the states of one partition at one log sequence. It serves another snapshot
 * only if the partition's log has every row that changed between the two. See
 * journal/rollup-cache.md.
 */
@NullMarked
package io.wharf.coordinator.rollup;

import org.jspecify.annotations.NullMarked;
