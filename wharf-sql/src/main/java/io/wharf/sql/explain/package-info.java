/** Renders plans as the text of EXPLAIN. */
@NullMarked
package io.wharf.sql.explain;

import org.jspecify.annotations.NullMarked;
