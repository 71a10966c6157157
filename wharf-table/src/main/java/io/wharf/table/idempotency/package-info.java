/**
 * The archive of idempotency keys: a log-structured merge tree in the object store. A snapshot
 * holds only the recent keys and the list of runs.
 */
@NullMarked
package io.wharf.table.idempotency;

import org.jspecify.annotations.NullMarked;
