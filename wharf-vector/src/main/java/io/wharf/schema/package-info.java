/** Table definitions, shared by the SQL front end, the log and the workers. */
@NullMarked
package io.wharf.schema;

import org.jspecify.annotations.NullMarked;
