/**
 * Client sessions, which connect settings, a transaction and statements, and record their activity.
 */
@NullMarked
package io.wharf.coordinator.session;

import org.jspecify.annotations.NullMarked;
