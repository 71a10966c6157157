/** Sends the workload over JDBC, measures latencies and records the history. */
@NullMarked
package io.wharf.bench.driver;

import org.jspecify.annotations.NullMarked;
