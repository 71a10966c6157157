/** The signatures of functions and operators, and the rules that convert between types. */
@NullMarked
package io.wharf.sql.function;

import org.jspecify.annotations.NullMarked;
