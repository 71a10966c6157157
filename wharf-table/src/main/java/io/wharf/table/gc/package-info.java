/** Garbage collection of expired snapshots, log entries and orphan objects. */
@NullMarked
package io.wharf.table.gc;

import org.jspecify.annotations.NullMarked;
