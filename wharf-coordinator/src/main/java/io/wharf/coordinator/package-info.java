/**
 * A coordinator: it follows the log, runs clients' sessions, schedules their plans and maintains
 * tables.
 */
@NullMarked
package io.wharf.coordinator;

import org.jspecify.annotations.NullMarked;
