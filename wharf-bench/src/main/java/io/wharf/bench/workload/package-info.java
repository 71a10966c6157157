/** The shipments workload: its rows, as pure functions of a seed, and its statements. */
@NullMarked
package io.wharf.bench.workload;

import org.jspecify.annotations.NullMarked;
