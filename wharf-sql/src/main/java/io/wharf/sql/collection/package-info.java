/** Collection operations that the binder and the planner share. */
@NullMarked
package io.wharf.sql.collection;

import org.jspecify.annotations.NullMarked;
