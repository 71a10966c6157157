/**
 * Vectorized evaluation of expressions. The entry point is {@link
 * io.wharf.exec.expression.ExpressionCompiler}.
 *
 * <p>Every evaluator computes all rows of its batch, so its loops are dense and the JIT compiler
 * vectorizes them. A conditional operand that can fail or is expensive runs on a gathered subset of
 * the rows. Exact arithmetic runs unchecked when bounds prove that it cannot overflow. Everything
 * else is a row function in {@link io.wharf.exec.function}, which skips NULL rows and, where its
 * input has few distinct values, runs once for each.
 */
@NullMarked
package io.wharf.exec.expression;

import org.jspecify.annotations.NullMarked;
