/**
 * Runs distributed plans stage by stage.
 *
 * <p>A task is one share of a fragment's input, and may have several attempts: after a failure, or
 * beside a straggler. Exactly one attempt is accepted, and only its output is named to consumers
 * and to the commit.
 */
@NullMarked
package io.wharf.coordinator.scheduler;

import org.jspecify.annotations.NullMarked;
