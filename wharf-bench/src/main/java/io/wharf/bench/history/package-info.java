/**
 * The history checker: records what clients send and receive while nodes fail, and checks the
 * record against the promises of docs/guarantees.md. It shares no code with the engine, and uses
 * only the PostgreSQL protocol and a listing of the store. Faults are injected by its caller.
 *
 * <p>{@link io.wharf.bench.history.HistoryRun} runs the actors of every {@code Workload}. To add a
 * workload, implement that interface and list it there.
 */
@NullMarked
package io.wharf.bench.history;

import org.jspecify.annotations.NullMarked;
