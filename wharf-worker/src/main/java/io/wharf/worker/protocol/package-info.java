/** The requests that coordinators and workers send to task runtimes, and their replies. */
@NullMarked
package io.wharf.worker.protocol;

import org.jspecify.annotations.NullMarked;
