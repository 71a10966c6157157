/** The requests that run a statement's tasks and transfer their output, and their replies. */
@NullMarked
package io.wharf.protocol.task;

import org.jspecify.annotations.NullMarked;
