/** Vectorized evaluation of expressions. */
@NullMarked
package io.wharf.exec.expression;

import org.jspecify.annotations.NullMarked;
