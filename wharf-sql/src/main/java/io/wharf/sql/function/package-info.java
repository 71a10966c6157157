/** The signatures of functions and operators. */
@NullMarked
package io.wharf.sql.function;

import org.jspecify.annotations.NullMarked;
