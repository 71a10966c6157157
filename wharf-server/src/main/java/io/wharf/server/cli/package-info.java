/**
 * The command line. {@code coordinator} and {@code worker} run one node in this process; {@code
 * cluster} manages one such process for each node of a cluster on this machine. {@code bin/wharf}
 * adds {@code bench} and {@code demo}.
 */
@NullMarked
package io.wharf.server.cli;

import org.jspecify.annotations.NullMarked;
