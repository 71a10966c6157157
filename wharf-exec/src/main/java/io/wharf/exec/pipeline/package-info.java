/**
 * Push-based, morsel-driven execution.
 *
 * <p>{@link io.wharf.exec.compiler.PlanExecutor} cuts a plan into pipelines: a source, streaming
 * operators, and a sink that materializes its input or is the task's output. Drivers claim the
 * source's morsels and push batches through their own chain of sinks, on the CPU slots of the
 * {@link io.wharf.exec.morsel.MorselScheduler}.
 */
@NullMarked
package io.wharf.exec.pipeline;

import org.jspecify.annotations.NullMarked;
