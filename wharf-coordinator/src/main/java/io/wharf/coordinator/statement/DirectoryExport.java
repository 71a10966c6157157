package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.ExportDirectory;
import io.wharf.storage.ExportFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs COPY TO a directory or an S3 prefix, whose files the workers write. */
record DirectoryExport(StatementExecutor executor, ExportFiles exportFiles) {
  private static final int MAX_PARALLEL_PUBLICATION_COUNT = 32;

  Results run(
      StatementScope scope, BoundStatement.CopyTo copy, String location, @Nullable String root) {
    LogicalStatement.Query query = copy.select().query();
    Fragment.ToExport export =
        new Fragment.ToExport(
            location,
            root,
            UUID.randomUUID(),
            scope.catalog().getSnapshot().getWarehouseId(),
            query.columnNames(),
            copy.partitionKeys(),
            copy.options());
    DistributedPlan plan =
        scope.plan(new LogicalStatement.Export(query.root(), export, query.nextVariableId()));
    if (scope.transactions().getTransaction().pinsSnapshot()) {
      scope
          .transactions()
          .getTransaction()
          .record(executor.describeReads(scope, plan, null), List.of());
    }
    try {
      ExportDirectory directory = exportFiles.acquireDirectory(location, root, export.exportId());
      boolean isComplete = false;
      try (Execution execution = executor.executeQuery(scope, plan)) {
        List<TaskOutput.Exported> outputs = execution.getOutputs(TaskOutput.Exported.class);
        publishFiles(
            scope, directory, outputs.stream().flatMap(output -> output.files().stream()).toList());
        isComplete = true;
        return Results.ofTag("COPY " + outputs.stream().mapToLong(TaskOutput::rowCount).sum());
      } finally {
        directory.release(isComplete);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** No publication is running when this throws, so that the caller can delete all of them. */
  private static void publishFiles(
      StatementScope scope, ExportDirectory directory, List<ExportDirectory.StagedFile> files) {
    List<Future<?>> publications = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            MAX_PARALLEL_PUBLICATION_COUNT, Thread.ofVirtual().factory())) {
      for (ExportDirectory.StagedFile file : files) {
        int index = publications.size();
        publications.add(
            threads.submit(
                () -> {
                  scope.cancellation().throwIfRequested();
                  directory.publishFile(file, index);
                  return true;
                }));
      }
    }
    for (Future<?> publication : publications) {
      if (publication.state() == Future.State.FAILED) {
        throw WharfException.from(publication.exceptionNow());
      }
    }
  }
}
