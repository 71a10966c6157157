/** SQL types, scalar values, their ordering, and sets of values for pruning. */
@NullMarked
package io.wharf.type;

import org.jspecify.annotations.NullMarked;
