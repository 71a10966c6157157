/** The read-only tables that describe the cluster and the warehouse. */
@NullMarked
package io.wharf.coordinator.system;

import org.jspecify.annotations.NullMarked;
