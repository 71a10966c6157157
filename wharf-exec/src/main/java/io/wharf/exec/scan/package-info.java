/** Table scans. */
@NullMarked
package io.wharf.exec.scan;

import org.jspecify.annotations.NullMarked;
