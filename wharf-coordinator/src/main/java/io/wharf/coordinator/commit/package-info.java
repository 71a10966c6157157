/**
 * Connects wharf-table to threads, a clock and the other coordinators. {@link
 * io.wharf.coordinator.commit.CommitService} is the entry point.
 *
 * <pre>
 * commit -> CommitRouter -> (RPC) -> CommitQueue of the leader -> log entry
 *                                                                          | push
 * getFreshSnapshot -> ReadBarrier -> the store, or else LogFollower <---'
 * </pre>
 */
@NullMarked
package io.wharf.coordinator.commit;

import org.jspecify.annotations.NullMarked;
