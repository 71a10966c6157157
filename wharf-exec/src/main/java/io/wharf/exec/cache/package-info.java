/**
 * A node's caches of immutable objects, and the packed columns that they hold.
 *
 * <p>{@link io.wharf.exec.cache.DataCache} keeps footers, key indexes, deletion vectors and columns
 * under one byte limit. The unit of a column is a segment of a row group. Predicates run on the
 * packed form and narrow a {@link io.wharf.exec.cache.RowMask}; only the rows of a {@link
 * io.wharf.exec.cache.RowSelection} are then unpacked. No entry is ever stale, because no object
 * changes. A tenth of the limit is kept for computed results, whose keys follow {@link
 * io.wharf.exec.cache.PlanKeys}.
 */
@NullMarked
package io.wharf.exec.cache;

import org.jspecify.annotations.NullMarked;
