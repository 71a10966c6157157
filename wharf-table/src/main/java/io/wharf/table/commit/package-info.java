/**
 * Strictly serializable commits, validated by row.
 *
 * <pre>
 * Transaction -> CommitRequest -> Committer.prepare (any thread: loads, bulk translation, evaluation)
 *                                        |       ^ deferred
 *                                 Committer.commit (one thread: bounded last step, one log entry)
 * </pre>
 */
@NullMarked
package io.wharf.table.commit;

import org.jspecify.annotations.NullMarked;
