/**
 * Window functions. Rows are sorted by partition and ordering, and then evaluated in chunks of
 * whole partitions.
 */
@NullMarked
package io.wharf.exec.window;

import org.jspecify.annotations.NullMarked;
