/** Runs the history checker against node processes that are killed, paused and partitioned. */
@NullMarked
package io.wharf.tests.faults;

import org.jspecify.annotations.NullMarked;
