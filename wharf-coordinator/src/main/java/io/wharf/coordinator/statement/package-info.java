/**
 * Runs statements. {@link io.wharf.coordinator.statement.StatementLifecycle} binds and admits one,
 * and {@link io.wharf.coordinator.statement.StatementRunner} passes it to the runner of its family.
 */
@NullMarked
package io.wharf.coordinator.statement;

import org.jspecify.annotations.NullMarked;
