/** The immutable values that the log records: commits, their changes and their outcomes. */
@NullMarked
package io.wharf.table.model;

import org.jspecify.annotations.NullMarked;
