/** The priorities of threads in the operating system. */
@NullMarked
package io.wharf.thread;

import org.jspecify.annotations.NullMarked;
