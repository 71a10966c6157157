/** Compiles a plan into the pipelines of its operators, and runs them. */
@NullMarked
package io.wharf.exec.compiler;

import org.jspecify.annotations.NullMarked;
