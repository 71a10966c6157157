/**
 * The {@code overload} scenario: an unprivileged user runs and cancels large statements, which must
 * neither stop a node nor leave work behind.
 */
@NullMarked
package io.wharf.bench.overload;

import org.jspecify.annotations.NullMarked;
