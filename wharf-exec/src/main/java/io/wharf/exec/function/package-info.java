/**
 * The checked, general implementation of every function and cast. {@link
 * io.wharf.exec.function.RowKernel} runs one over the rows of a batch, without boxing. To add a
 * function, declare its signatures in {@link io.wharf.sql.function.ScalarFunction} and add its case
 * to {@code RowFunctions}.
 */
@NullMarked
package io.wharf.exec.function;

import org.jspecify.annotations.NullMarked;
