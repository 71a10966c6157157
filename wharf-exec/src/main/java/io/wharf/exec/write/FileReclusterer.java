package io.wharf.exec.write;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.ExternalSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.binder.PartitionTransforms;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live rows of files into another layout. It computes each row's partition from its
 * values, and sorts the rows by partition and {@code sorted_by}, on disk if they exceed memory.
 */
public final class FileReclusterer {
  /** Many outputs are small, and would otherwise wait for the store one after another. */
  private static final int MAX_CONCURRENT_PUTS = 16;

  private static final long MAX_CONCURRENTLY_PUT_BYTES = 1 << 20;

  /** The input ranks here, their inverse in the position map, and that one's bytes. */
  private static final int RANK_BYTES_PER_ROW = 3 * Integer.BYTES;

  /** Runs a producer on the node's pool, and returns when its one {@code sink} has all rows. */
  public interface PipelineRunner {
    void runPipeline(Function<TaskRuntime, Producer> compiler, BatchSink sink);
  }

  /**
   * The layout of the outputs.
   *
   * @param maxPartitionCount the limit on the partitions of the outputs
   */
  public record Target(int specId, long maxPartitionCount) {}

  private final FileRewriter rewriter;
  private final TableDefinition table;
  private final WriteContext context;
  private final Target target;

  /** The rewriter's fields, and then each row's rank among the inputs' live rows. */
  private final List<Variable> inputColumns = new ArrayList<>();

  private final List<Variable> partitionColumns = new ArrayList<>();
  private final PlanNode.Project projection;

  public FileReclusterer(FileRewriter rewriter, Target target) {
    this.rewriter = rewriter;
    this.table = rewriter.table;
    this.context = rewriter.context;
    this.target = target;
    rewriter.fields.forEach(
        field -> inputColumns.add(new Variable(inputColumns.size(), field.name(), field.type())));
    inputColumns.add(new Variable(inputColumns.size(), "rank", Type.INTEGER));
    List<Assignment> assignments = new ArrayList<>();
    inputColumns.forEach(column -> assignments.add(new Assignment(column, column)));
    for (PartitionField partition : table.partitionSpecs().getSpec(target.specId())) {
      Variable source = getColumn(partition.fieldId());
      partitionColumns.add(
          new Variable(assignments.size(), "partition", partition.getResultType(source.type())));
      assignments.add(
          new Assignment(
              partitionColumns.getLast(), PartitionTransforms.applyTransform(partition, source)));
    }
    projection = new PlanNode.Project(new PlanNode.Values(List.of(), inputColumns), assignments);
  }

  private Variable getColumn(int fieldId) {
    return inputColumns.get(rewriter.fields.indexOf(table.getField(fieldId)));
  }

  /**
   * Rewrites the committed files {@code inputs}, which may have any partitions.
   *
   * @throws WharfException 54000 if their rows have too many partitions of the target
   */
  public RewriteResult recluster(List<FileVersion> inputs, PipelineRunner runner) {
    int[] firstRanks = new int[inputs.size() + 1];
    for (int index = 0; index < inputs.size(); index++) {
      firstRanks[index + 1] = Math.addExact(firstRanks[index], inputs.get(index).getLiveRowCount());
    }
    try (MemoryReservation rankMemory = context.task().getMemoryPool().createReservation()) {
      rankMemory.resize((long) RANK_BYTES_PER_ROW * firstRanks[inputs.size()]);
      try (PartitionWriter writer = new PartitionWriter(firstRanks[inputs.size()])) {
        runner.runPipeline(runtime -> sortRows(runtime, openInputs(inputs, firstRanks)), writer);
        List<DataFile> outputs = writer.finishFiles();
        return rewriter.storeResult(inputs, outputs, writer.sourceRanks);
      }
    }
  }

  private BatchSource openInputs(List<FileVersion> inputs, int[] firstRanks) {
    return new MorselSource(
        inputs.size(),
        () ->
            (index, sink) -> {
              int[] nextRank = {firstRanks[index]};
              return rewriter.readRows(
                  inputs.get(index),
                  batch -> {
                    long[] ranks = new long[batch.rowCount()];
                    Arrays.setAll(ranks, _ -> nextRank[0]++);
                    return sink.accept(
                        Batches.appendColumns(
                            batch, new LongColumn(ranks, null, firstRanks[index], nextRank[0])));
                  });
            });
  }

  /** The rank is the last key, so rows with equal keys keep their order. */
  private Producer sortRows(TaskRuntime runtime, BatchSource rows) {
    List<Variable> keys = new ArrayList<>(partitionColumns);
    table.sortFieldIds().forEach(fieldId -> keys.add(getColumn(fieldId)));
    keys.add(inputColumns.getLast());
    List<Variable> columns = projection.outputs();
    UnaryOperator<BatchSink> operator =
        RowOperators.compile(projection, context.task().getEvaluationContext());
    return new ExternalSorter(
            runtime,
            Expressions.getTypes(columns),
            keys.stream()
                .map(key -> SortColumn.ascending(columns.indexOf(key), key.type()))
                .toList())
        .sortAll(
            sinks -> runtime.runInOrder(rows, () -> operator.apply(sinks.get())),
            0,
            Long.MAX_VALUE);
  }

  /** Writes sorted rows, with a new file at each change of the partition. */
  private final class PartitionWriter implements BatchSink, AutoCloseable {
    final int[] sourceRanks;
    private final PartitionSplitter splitter =
        new PartitionSplitter(partitionColumns, projection.outputs());
    private final int[] storedIndexes = IntStream.range(0, rewriter.fields.size()).toArray();
    private final MemoryReservation rowMemory = context.task().getMemoryPool().createReservation();
    private final MemoryReservation indexMemory =
        context.task().getMemoryPool().createReservation();
    private final List<CompletableFuture<List<DataFile>>> outputs = new ArrayList<>();
    private List<Value> partitionValues = List.of();
    private int rowCount;

    /** Null before the first row. */
    private @Nullable DataFileEncoder encoder;

    PartitionWriter(int inputRowCount) {
      sourceRanks = new int[inputRowCount];
    }

    @Override
    public boolean accept(Batch batch) {
      long[] ranks = ((LongColumn) batch.getColumn(storedIndexes.length)).values();
      Batch stored = batch.selectColumns(storedIndexes);
      splitter.split(
          batch,
          (values, rows, offset, count) -> {
            if (encoder == null || !values.equals(partitionValues)) {
              startPartition(values);
            }
            for (int index = offset; index < offset + count; index++) {
              sourceRanks[rowCount++] = (int) ranks[rows[index]];
            }
            DataFileEncoder current = requireNonNull(encoder);
            current.append(
                count == batch.rowCount() ? stored : Batches.gather(stored, rows, offset, count));
            current.limitMemory(rowMemory, indexMemory);
          });
      return true;
    }

    private void startPartition(List<Value> values) {
      endPartition();
      if (outputs.size() >= target.maxPartitionCount()) {
        throw WharfException.format(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "one rewrite would write more than %d partitions of table \"%s\": partition by a coarser value",
            target.maxPartitionCount(),
            table.name());
      }
      partitionValues = values;
      encoder =
          rewriter.createEncoder(
              new DataFile.PartitionKey(target.specId(), values),
              table.getProperty(TableProperty.TARGET_FILE_ROWS));
    }

    private void endPartition() {
      DataFileEncoder ended = encoder;
      if (ended == null) {
        return;
      }
      if (ended.getOpenFileBytes() > MAX_CONCURRENTLY_PUT_BYTES) {
        outputs.add(CompletableFuture.completedFuture(ended.finish()));
      } else {
        outputs.add(
            CompletableFuture.supplyAsync(
                () -> {
                  try (ended) {
                    return ended.finish();
                  }
                },
                context.executor()));
      }
      encoder = null;
      if (outputs.size() > MAX_CONCURRENT_PUTS) {
        List<DataFile> _ = awaitFiles(outputs.get(outputs.size() - 1 - MAX_CONCURRENT_PUTS));
      }
    }

    List<DataFile> finishFiles() {
      endPartition();
      return outputs.stream().flatMap(files -> awaitFiles(files).stream()).toList();
    }

    private static List<DataFile> awaitFiles(CompletableFuture<List<DataFile>> files) {
      return MorselScheduler.callBlocking(files::join);
    }

    /** Returns only when no upload runs, so that none outlives the rewrite's statement. */
    @Override
    public void close() {
      outputs.forEach(files -> awaitFiles(files.exceptionally(_ -> List.of())));
      if (encoder != null) {
        encoder.close();
      }
      rowMemory.close();
      indexMemory.close();
    }
  }
}
