/** The relations and statistics that a statement sees, and the schemas of temporary tables. */
@NullMarked
package io.wharf.coordinator.catalog;

import org.jspecify.annotations.NullMarked;
