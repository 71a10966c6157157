/** The contract between a task, its operators and its leaves. */
@NullMarked
package io.wharf.exec.task;

import org.jspecify.annotations.NullMarked;
