/** The request that relays a call to the object store. */
@NullMarked
package io.wharf.protocol.store;

import org.jspecify.annotations.NullMarked;
