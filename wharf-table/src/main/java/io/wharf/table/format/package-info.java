/** Conversions between the module's values and the messages of {@code log.proto}. */
@NullMarked
package io.wharf.table.format;

import org.jspecify.annotations.NullMarked;
