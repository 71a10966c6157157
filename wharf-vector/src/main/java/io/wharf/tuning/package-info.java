/** The switches, thresholds and counters of the code paths that change only a statement's cost. */
@NullMarked
package io.wharf.tuning;

import org.jspecify.annotations.NullMarked;
