/** Errors that reach clients, each with PostgreSQL's SQLSTATE. */
@NullMarked
package io.wharf.error;

import org.jspecify.annotations.NullMarked;
