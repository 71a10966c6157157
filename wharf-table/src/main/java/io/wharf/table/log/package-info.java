/**
 * The commit log. {@link io.wharf.table.log.LogSlots} holds its entries, {@link
 * io.wharf.table.log.LogStore} rebuilds snapshots from them, and {@link
 * io.wharf.table.log.CommitLog} is one node's copy of its tail.
 */
@NullMarked
package io.wharf.table.log;

import org.jspecify.annotations.NullMarked;
