/**
 * The task runtime, on workers and inside coordinators. A task attempt runs one fragment on one
 * share of its input. Its exchange output stays on the node until the statement is released, and
 * consumers pull it.
 */
@NullMarked
package io.wharf.worker;

import org.jspecify.annotations.NullMarked;
