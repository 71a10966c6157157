package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The rows of a query that the coordinator computes itself, charged until its result is closed. */
final class BufferedRows {
  /** The boxed value, and its batch, whose buffers grow by doubling. */
  private static final int COPY_COUNT = 3;

  private final List<List<Value>> rows = new ArrayList<>();
  private final MemoryAccount memory;

  private BufferedRows(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the rows that {@code producer} adds, or throws 53200. */
  static Results collect(
      StatementScope scope, List<ResultColumn> columns, Consumer<BufferedRows> producer) {
    MemoryAccount memory = new MemoryAccount(scope.session().channel());
    try {
      BufferedRows buffer = new BufferedRows(memory);
      producer.accept(buffer);
      return Results.ofRows(columns, buffer.rows, "SELECT " + buffer.rows.size())
          .onClose(memory::close);
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    }
  }

  void add(List<Value> row) {
    memory.addValues(row, COPY_COUNT);
    rows.add(List.copyOf(row));
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }
}
