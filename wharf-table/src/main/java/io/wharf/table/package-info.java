/**
 * The state of a warehouse as immutable values. A {@link io.wharf.table.Snapshot} is the result of
 * applying the {@link io.wharf.table.model.Change}s of every log entry up to its sequence.
 *
 * <pre>
 * format   values to and from Protocol Buffers
 * log      entries and checkpoints in the object store, and one node's copy of the tail
 * commit   transactions, validation and group commit
 * gc       garbage collection
 * </pre>
 *
 * <p>The module has no sockets, threads or clock of its own, and holds no lock during a call to the
 * object store, so it runs unchanged under deterministic simulation.
 */
@NullMarked
package io.wharf.table;

import org.jspecify.annotations.NullMarked;
