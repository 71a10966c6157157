/**
 * Cuts an optimized plan into fragments, and derives its key filters and read set. {@link
 * io.wharf.sql.distribution.Planner} is the entry point for the whole of planning.
 */
@NullMarked
package io.wharf.sql.distribution;

import org.jspecify.annotations.NullMarked;
