/** SQL types, scalar values and their arithmetic. */
@NullMarked
package io.wharf.type;

import org.jspecify.annotations.NullMarked;
