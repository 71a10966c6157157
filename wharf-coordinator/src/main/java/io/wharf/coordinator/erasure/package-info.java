/**
 * The physical removal of erased rows. {@link io.wharf.coordinator.erasure.Purger} rewrites their
 * files, expires their history, and deletes the copies in the store and in the nodes' caches.
 */
@NullMarked
package io.wharf.coordinator.erasure;

import org.jspecify.annotations.NullMarked;
