/** Overload resolution of functions and operators, and the rules that convert between types. */
@NullMarked
package io.wharf.sql.resolution;

import org.jspecify.annotations.NullMarked;
