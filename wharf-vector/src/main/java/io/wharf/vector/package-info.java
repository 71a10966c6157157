/**
 * Column vectors and batches.
 *
 * <p>Batches are dense: selection vectors live inside scans and expression evaluation. A batch and
 * its arrays belong to the producer, which reuses them, so they are valid only during {@link
 * io.wharf.vector.BatchSink#accept}. A consumer never modifies them, and copies what it retains.
 * Only a {@link io.wharf.vector.Dictionary} is immutable and may be retained.
 */
@NullMarked
package io.wharf.vector;

import org.jspecify.annotations.NullMarked;
