/** The operators that hold no input: filter, projection, limit, series and values. */
@NullMarked
package io.wharf.exec.operator;

import org.jspecify.annotations.NullMarked;
