package io.wharf.worker;

import io.wharf.exec.copy.ExportWriter;
import io.wharf.exec.scan.KeySetStore;
import io.wharf.exec.write.DataFileWriter;
import io.wharf.exec.write.PositionDeleteWriter;
import io.wharf.exec.write.WriteContext;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.ExternalFiles;
import io.wharf.table.format.FileCodec;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/** Executes the fragment of one attempt into its destination. */
final class FragmentRunner {
  private final RunTask task;
  private final Attempt attempt;
  private final Function<Supplier<BatchSink>, CompletableFuture<Void>> plan;
  private final List<Variable> columns;
  private final LongAdder rowCount = new LongAdder();

  /** {@code plan} produces the rows of the fragment's root into the sinks that it is given. */
  FragmentRunner(
      RunTask task, Attempt attempt, Function<Supplier<BatchSink>, CompletableFuture<Void>> plan) {
    this.task = task;
    this.attempt = attempt;
    this.plan = plan;
    this.columns = task.fragment().root().outputs();
  }

  /**
   * Blocks until the output is complete or, for a client's rows, until the first of them are ready.
   */
  TaskOutput run(WriteContext writeContext, ExternalFiles externalFiles) {
    if (task.statement().profilesOperators()) {
      attempt.startProfiling(task.fragment().root());
    }
    return switch (task.fragment().destination()) {
      case Fragment.ToExchanges destination ->
          writeExchanges(destination, new KeySetStore(writeContext.store()));
      case Fragment.ToClient _ when task.statement().profilesOperators() -> {
        execute(List::of);
        yield new TaskOutput.Results(List.of(), true, rowCount.sum());
      }
      case Fragment.ToClient _ -> startResultStream();
      case Fragment.ToDataFiles destination -> {
        try (DataFileWriter writer =
            new DataFileWriter(
                destination,
                columns,
                writeContext,
                task.statement().maxFileMetadataBytes(),
                task.statement().maxInlineBytes())) {
          execute(() -> List.of(writer.createSink()));
          yield new TaskOutput.Written(
              FileCodec.serializeFiles(writer.finish().join()), rowCount.sum());
        }
      }
      case Fragment.ToExport export -> {
        try (ExportWriter writer = new ExportWriter(export, columns, externalFiles, attempt)) {
          execute(() -> List.of(writer.createSink()));
          yield new TaskOutput.Exported(writer.finish(), rowCount.sum());
        }
      }
      case Fragment.ToPositionDeletes destination -> {
        PositionDeleteWriter writer = new PositionDeleteWriter(destination, columns, writeContext);
        execute(() -> List.of(writer.createSink()));
        yield new TaskOutput.Marked(writer.finish(), rowCount.sum());
      }
      case Fragment.ToUpdates(var positionDeletes, var files) -> {
        PositionDeleteWriter deleteWriter =
            new PositionDeleteWriter(positionDeletes, columns, writeContext);
        try (DataFileWriter fileWriter =
            new DataFileWriter(
                files,
                columns,
                writeContext,
                task.statement().maxFileMetadataBytes(),
                task.statement().maxInlineBytes())) {
          execute(() -> List.of(deleteWriter.createSink(), fileWriter.createSink()));
          yield new TaskOutput.Updated(
              deleteWriter.finish(),
              FileCodec.serializeFiles(fileWriter.finish().join()),
              rowCount.sum());
        }
      }
    };
  }

  private TaskOutput writeExchanges(Fragment.ToExchanges destination, KeySetStore keySetStore) {
    Map<Integer, KeySetOutput> builders = new HashMap<>();
    Map<Integer, ExchangeOutputBuilder> exchanges = new HashMap<>();
    for (Exchange exchange : destination.exchanges()) {
      exchanges.put(
          exchange.id(),
          new ExchangeOutputBuilder(exchange, task, attempt.getExchangeBuffer(exchange.id())));
    }
    try {
      destination
          .dynamicFilterSources()
          .forEach(
              source ->
                  builders.put(
                      source.filterId(),
                      new KeySetOutput(source, task, keySetStore, attempt.getMemoryPool())));
      execute(
          () -> {
            List<BatchSink> sinks = new ArrayList<>();
            exchanges.values().forEach(builder -> sinks.add(builder.createSink()));
            builders.values().forEach(builder -> sinks.add(builder.createSink()));
            return sinks;
          });
      Map<Integer, ExchangeOutput> outputs = new HashMap<>();
      exchanges.forEach((exchangeId, builder) -> outputs.put(exchangeId, builder.build()));
      Map<Integer, List<byte[]>> keySets = new HashMap<>();
      builders.forEach((filterId, builder) -> keySets.put(filterId, builder.finish()));
      return new TaskOutput.Exchanged(outputs, keySets, rowCount.sum());
    } finally {
      builders.values().forEach(KeySetOutput::close);
    }
  }

  private TaskOutput startResultStream() {
    PageBuffer results = attempt.getResults();
    List<Type> types = Expressions.getTypes(columns);
    // The executor starts on its caller's thread, which blocks when the stream is full.
    Thread.startVirtualThread(
        () -> {
          try {
            execute(
                () ->
                    List.of(
                        new PageWriter(types, new BatchCodec(), page -> results.addPage(0, page))));
            results.finish(null);
          } catch (RuntimeException | Error e) {
            results.finish(e);
          }
        });
    return results.readNextPages(0);
  }

  private void execute(Supplier<List<BatchSink>> sinkFactory) {
    plan.apply(() -> new FanOutSink(sinkFactory.get())).join();
  }

  private final class FanOutSink implements BatchSink {
    private final List<BatchSink> sinks;

    FanOutSink(List<BatchSink> sinks) {
      this.sinks = sinks;
    }

    @Override
    public boolean accept(Batch batch) {
      rowCount.add(batch.rowCount());
      for (BatchSink sink : sinks) {
        sink.accept(batch);
      }
      return true;
    }

    @Override
    public void finish() {
      sinks.forEach(BatchSink::finish);
    }
  }
}
