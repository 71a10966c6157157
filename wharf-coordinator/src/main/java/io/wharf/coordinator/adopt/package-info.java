/** Plans {@code ADD FILES} and imports, and divides their files among the workers. */
@NullMarked
package io.wharf.coordinator.adopt;

import org.jspecify.annotations.NullMarked;
