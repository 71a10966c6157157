/** Column statistics, and the sets of values that are compared with them for pruning. */
@NullMarked
package io.wharf.statistics;

import org.jspecify.annotations.NullMarked;
