/**
 * Key indexes: for each data file, a sidecar object that maps the values of the table's {@code
 * index_columns} to candidate positions.
 */
@NullMarked
package io.wharf.storage.index;

import org.jspecify.annotations.NullMarked;
