/**
 * Rewrites a bound plan into an equivalent cheaper one, by a fixed sequence of passes. Each pass is
 * a deterministic function of the plan and the statistics.
 */
@NullMarked
package io.wharf.sql.optimizer;

import org.jspecify.annotations.NullMarked;
