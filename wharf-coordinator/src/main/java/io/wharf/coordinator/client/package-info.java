/** The interfaces between a wire protocol and a session. */
@NullMarked
package io.wharf.coordinator.client;

import org.jspecify.annotations.NullMarked;
