package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs the parts of a statement whose WITH clause changes rows. The coordinator buffers the rows of
 * each part, so an error in the main query also fails the statement before it can commit.
 */
final class ModifyingWithRunner {
  private ModifyingWithRunner() {}

  static Results run(
      StatementScope firstScope,
      BoundStatement.ModifyingWith statement,
      ModificationRunner modifications) {
    MemoryAccount memory = new MemoryAccount(firstScope.session().channel());
    try {
      StatementScope scope = firstScope;
      List<Batch> batches = List.of();
      String commandTag = "";
      WriteResult write = null;
      Map<String, Modification> partsBySourceName = new LinkedHashMap<>();
      for (int index = 0; index < statement.parts().size(); index++) {
        batches = new ArrayList<>();
        Consumer<Batch> sink = createSink(batches, memory);
        if (statement.parts().get(index) instanceof BoundStatement.Select select) {
          TableDefinition target =
              ((BoundStatement.Modify) statement.parts().get(index - 1)).modification().table();
          commandTag = "SELECT " + modifications.runMainQuery(scope, select, target, sink);
          break;
        }
        try (Results results = modifications.run(scope, statement.parts().get(index))) {
          results.drain(sink);
          commandTag = results.getCommandTag();
          write = results.getWrite();
        }
        // A part reads the rows of the earlier ones without a scan.
        Modification part = ((BoundStatement.Modify) statement.parts().get(index)).modification();
        if (write != null && write.rowCount() > 0 && index > 0) {
          Stream<Long> modifiedIds =
              partsBySourceName.values().stream().map(earlier -> earlier.table().id());
          scope
              .transactions()
              .recordChanges(
                  List.of(),
                  RowSources.planCopy(scope, part, partsBySourceName, modifiedIds, false));
        }
        partsBySourceName.put(BoundStatement.ModifyingWith.getSourceName(index), part);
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
          .withErasureCheck(ReturningErasures.createCheck(scope.transactions(), _ -> true))
          .withWrite(write)
          .onClose(memory::close);
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    } finally {
      firstScope.catalog().getLookups().clearLocalInputs();
    }
  }

  private static Consumer<Batch> createSink(List<Batch> batches, MemoryAccount memory) {
    return batch -> {
      memory.addBytes(Batches.getRetainedBytes(batch));
      batches.add(batch);
    };
  }

  private static BatchSource createSource(List<Batch> batches) {
    return new MorselSource(batches.size(), () -> (index, sink) -> sink.accept(batches.get(index)));
  }
}
