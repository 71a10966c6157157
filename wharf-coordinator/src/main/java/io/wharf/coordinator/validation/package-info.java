/**
 * Turns a plan's scans into read sets, and evaluates them on other statements' rows for the
 * committer.
 */
@NullMarked
package io.wharf.coordinator.validation;

import org.jspecify.annotations.NullMarked;
