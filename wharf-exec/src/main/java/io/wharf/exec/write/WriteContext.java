package io.wharf.exec.write;

import io.wharf.error.CancellationScope;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Where and how one task writes objects.
 *
 * @param startSequence the statement's start sequence, which object names carry
 * @param executor the node's CPU pool at the task's priority
 */
public record WriteContext(
    ObjectStore store, long startSequence, Executor executor, TaskContext task) {
  interface StoreCall<T> {
    T call() throws IOException;
  }

  String createName(TableDefinition table, ObjectNames.Kind kind) {
    return ObjectNames.create(table.id(), startSequence, kind);
  }

  void put(String name, List<ByteBuffer> parts) {
    String _ =
        callStore(
            () -> {
              store.put(name, parts);
              return name;
            });
  }

  /** Stores {@code entries} as one Puffin object, and returns their locations in the same order. */
  List<DeletionVectorReference> putVectors(TableDefinition table, List<PuffinFiles.Entry> entries) {
    return entries.isEmpty()
        ? List.of()
        : callStore(
            () -> PuffinFiles.write(store, createName(table, ObjectNames.Kind.PUFFIN), entries));
  }

  <T> T callStore(StoreCall<T> action) {
    task.checkCanceled();
    Supplier<T> call =
        () -> {
          try {
            return action.call();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return CancellationScope.callWithCheck(
        task::checkCanceled,
        () ->
            task.getRoundTrips()
                .bindAndCall(
                    () -> StoreThrottle.callWrite(() -> MorselScheduler.callBlocking(call))));
  }
}
