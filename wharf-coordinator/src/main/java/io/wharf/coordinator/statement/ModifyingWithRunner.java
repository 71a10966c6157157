package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the parts of a statement whose WITH clause changes rows. The coordinator buffers the rows of
 * each part, so an error in the main query also fails the statement before it can commit.
 */
final class ModifyingWithRunner {
  private ModifyingWithRunner() {}

  static Results run(
      StatementScope firstScope, BoundStatement.ModifyingWith statement, StatementRunner runner) {
    MemoryAccount memory = new MemoryAccount(firstScope.session().channel());
    try {
      StatementScope scope = firstScope;
      List<Batch> batches = List.of();
      String commandTag = "";
      WriteResult write = null;
      for (int index = 0; index < statement.parts().size(); index++) {
        try (Results results = runner.run(scope, statement.parts().get(index))) {
          batches = readBatches(results, memory);
          commandTag = results.getCommandTag();
          write = results.getWrite() != null ? results.getWrite() : write;
        }
        scope
            .catalog()
            .getLookups()
            .putLocalInput(
                BoundStatement.ModifyingWith.getSourceName(index), createSource(batches));
        scope = scope.keepSnapshot();
      }
      boolean returnsRows =
          statement.parts().getLast() instanceof BoundStatement.Select
              || !statement.resultColumns().isEmpty();
      return (returnsRows
              ? Results.ofBatches(statement.resultColumns(), batches, commandTag)
              : Results.ofTag(commandTag))
          .withWrite(write)
          .onClose(memory::close);
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    } finally {
      firstScope.catalog().getLookups().clearLocalInputs();
    }
  }

  private static List<Batch> readBatches(Results results, MemoryAccount memory) {
    List<Batch> batches = new ArrayList<>();
    results.drain(
        batch -> {
          memory.addBytes(Batches.getRetainedBytes(batch));
          batches.add(batch);
        });
    return batches;
  }

  private static BatchSource createSource(List<Batch> batches) {
    return new MorselSource(batches.size(), () -> (index, sink) -> sink.accept(batches.get(index)));
  }
}
