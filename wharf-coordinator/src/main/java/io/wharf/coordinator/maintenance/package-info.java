/**
 * Compaction and the folding of deletion vectors, automatic and by OPTIMIZE. Neither changes a
 * query's result.
 */
@NullMarked
package io.wharf.coordinator.maintenance;

import org.jspecify.annotations.NullMarked;
