package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.pipeline.SingleTaskContext;
import io.wharf.exec.write.DataFileWriter;
import io.wharf.exec.write.WriteContext;
import io.wharf.memory.MemoryPool;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** An in-memory store that writes and scans the files of one table. */
public class TestWarehouse extends SingleTaskContext {
  public static final long START_SEQUENCE = 7;

  public final MemoryObjectStore store = new MemoryObjectStore();
  public final TableDefinition table;
  public final List<Variable> variables;

  public TestWarehouse(TableDefinition table, long memoryBytes) {
    super(new MemoryPool("test", memoryBytes));
    this.table = table;
    this.variables = table.fields().stream().map(TestWarehouse::toVariable).toList();
  }

  /** Creates nullable fields with the ids 1, 2 and so on. */
  public static List<Field> createFields(Type... types) {
    return IntStream.range(0, types.length)
        .mapToObj(
            i ->
                new Field(
                    i + 1, "c" + (i + 1), types[i], true, null, Value.NULL, List.of(), List.of()))
        .toList();
  }

  public static TableDefinition createTable(
      List<Field> fields,
      List<Integer> partitionIds,
      List<Integer> sortIds,
      List<Integer> indexIds,
      int targetFileRows) {
    return new TableDefinition(
        1,
        "public",
        "t",
        1,
        fields,
        fields.size(),
        PartitionSpecs.of(
            partitionIds.stream()
                .map(id -> new PartitionField(id, PartitionField.Transform.IDENTITY, 0))
                .toList()),
        sortIds,
        indexIds,
        Map.of(TableProperty.TARGET_FILE_ROWS.name(), Integer.toString(targetFileRows)));
  }

  public static Variable toVariable(Field field) {
    return new Variable(field.id(), field.name(), field.type());
  }

  public static PlanNode.Scan createScan(
      List<Field> columns,
      Expression filter,
      List<PlanNode.DynamicFilter> dynamicFilters,
      List<Field> outputs) {
    return new PlanNode.Scan(
        0,
        1,
        "t",
        PlanNode.Scan.CURRENT_VERSION,
        columns.stream().map(field -> new PlanNode.ScanColumn(toVariable(field), field)).toList(),
        filter,
        dynamicFilters,
        false,
        outputs.stream().map(TestWarehouse::toVariable).toList(),
        /* buckets= */ null);
  }

  /** Passes {@code rows} to {@code sink} in full batches, without finishing it. */
  public static void feedRows(List<Type> types, List<List<Value>> rows, BatchSink sink) {
    BatchBuilder builder = new BatchBuilder(types);
    for (int start = 0; start < rows.size(); start += Batch.MAX_ROWS) {
      rows.subList(start, Math.min(rows.size(), start + Batch.MAX_ROWS))
          .forEach(builder::appendValues);
      sink.accept(builder.getView());
      builder.reset();
    }
  }

  /** Returns the rows of all morsels in order, and checks the size and the bounds of each batch. */
  public static List<List<Value>> readRows(BatchSource source) {
    List<List<Value>> rows = new ArrayList<>();
    BatchSource.Reader reader = source.openReader();
    for (int morsel = 0; morsel < source.getMorselCount(); morsel++) {
      reader.read(
          morsel,
          batch -> {
            assertThat(batch.rowCount()).isBetween(1, Batch.MAX_ROWS);
            for (int row = 0; row < batch.rowCount(); row++) {
              rows.add(readRow(batch, row));
            }
            return true;
          });
    }
    return rows;
  }

  private static List<Value> readRow(Batch batch, int row) {
    Value[] values = new Value[batch.columns().length];
    for (int i = 0; i < values.length; i++) {
      values[i] = batch.getColumn(i).getValue(row);
      if (batch.getColumn(i) instanceof LongColumn column
          && values[i] instanceof Value.LongValue(long value)
          && (value < column.minimum() || value > column.maximum())) {
        throw new AssertionError(value + " is outside the bounds of column " + i);
      }
    }
    return List.of(values);
  }

  public static FileVersion commitFile(DataFile file, long firstRowId, RoaringBitmap deleted) {
    return new FileVersion(file, firstRowId, START_SEQUENCE + 1, DeletionVector.of(deleted), true);
  }

  public WriteContext getWriteContext() {
    return new WriteContext(store, START_SEQUENCE, Runnable::run, this);
  }

  /** Opens a writer of the table's fields, followed by the row id if {@code withRowId}. */
  public DataFileWriter openWriter(boolean withRowId) {
    Variable rowId = toVariable(Field.ROW_ID);
    List<Variable> partitionValues =
        table.partitioning().stream()
            .map(field -> toVariable(table.getField(field.fieldId())))
            .toList();
    return new DataFileWriter(
        new Fragment.ToDataFiles(
            table,
            new LogicalStatement.RowColumns(variables, partitionValues, withRowId ? rowId : null)),
        Stream.concat(variables.stream(), Stream.of(rowId)).toList(),
        getWriteContext(),
        Long.MAX_VALUE,
        0);
  }

  /** Writes rows that have the table's fields, and possibly a row id after them. */
  public List<DataFile> writeRows(List<List<Value>> rows) {
    boolean withRowId = rows.getFirst().size() > variables.size();
    List<Type> types = new ArrayList<>(Expressions.getTypes(variables));
    if (withRowId) {
      types.add(Type.BIGINT);
    }
    try (DataFileWriter writer = openWriter(withRowId)) {
      BatchSink sink = writer.createSink();
      feedRows(types, rows, sink);
      sink.finish();
      return writer.finish().join();
    }
  }

  /** Returns {@code fields} of the live rows, through an empty cache. */
  public List<List<Value>> readFile(FileVersion file, List<Field> fields) {
    return readRows(
        new ScanService(StoreReader.ofLocalStore(store), 1 << 26)
            .openScan(
                createScan(fields, Expression.TRUE, List.of(), fields),
                List.of(file),
                Map.of(),
                Map.of(),
                this));
  }
}
