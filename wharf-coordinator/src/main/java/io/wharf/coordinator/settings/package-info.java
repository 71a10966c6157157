/** Run-time parameters, and their values in a session. */
@NullMarked
package io.wharf.coordinator.settings;

import org.jspecify.annotations.NullMarked;
