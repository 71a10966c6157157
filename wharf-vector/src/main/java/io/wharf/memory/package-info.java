/** Memory accounting: reserve before allocating, and spill or fail on refusal. */
@NullMarked
package io.wharf.memory;

import org.jspecify.annotations.NullMarked;
