/** The requests between the rollup caches of coordinators. */
@NullMarked
package io.wharf.protocol.rollup;

import org.jspecify.annotations.NullMarked;
