package io.wharf.exec.write;

import java.util.concurrent.Executor;
import io.wharf.storage.ObjectStore;
import io.wharf.exec.task.TaskContext;
/**
 * Where and how one task writes objects.
 *
 * @param startSequence the statement's start sequence, which object names carry
 * @param executor the node's CPU pool at the task's priority; no job waits for another
 */
public record WriteContext(ObjectStore store, long startSequence, Executor executor, TaskContext task) {}
