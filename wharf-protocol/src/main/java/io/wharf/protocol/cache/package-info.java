/** The requests that fill or invalidate a node's caches. */
@NullMarked
package io.wharf.protocol.cache;

import org.jspecify.annotations.NullMarked;
