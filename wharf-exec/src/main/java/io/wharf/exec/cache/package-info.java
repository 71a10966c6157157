/** Caches of immutable objects. */
@NullMarked
package io.wharf.exec.cache;

import org.jspecify.annotations.NullMarked;
