/**
 * Hash joins. The right input is collected into pages and indexed in parallel, which gives an
 * immutable {@link io.wharf.exec.join.JoinTable}; the left input streams through probes of it. A
 * build side that exceeds its memory is partitioned to disk with the probe side, recursively.
 */
@NullMarked
package io.wharf.exec.join;

import org.jspecify.annotations.NullMarked;
