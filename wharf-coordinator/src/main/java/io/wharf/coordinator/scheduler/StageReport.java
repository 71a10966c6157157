package io.wharf.coordinator.scheduler;

import io.wharf.exec.pipeline.OperatorStatistics;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.sql.explain.PlanPrinter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The statistics of one stage in EXPLAIN ANALYZE. */
final class StageReport {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageReport.class);
  private static final long MIN_LOGGED_MILLIS = 100;

  private StageReport() {}

  /** Logs at debug level a slow {@code stage} that became complete at {@code endNanos}. */
  static void logIfSlow(Stage stage, UUID statementId, long endNanos) {
    long millis = TimeUnit.NANOSECONDS.toMillis(endNanos - stage.startNanos);
    if (millis >= MIN_LOGGED_MILLIS && LOGGER.isDebugEnabled()) {
      LOGGER.debug(
          "fragment {} of statement {} took {} ms: {}",
          stage.fragment.id(),
          statementId,
          millis,
          describeTasks(stage));
    }
  }

  static PlanPrinter.RuntimeStatistics describe(Stage stage) {
    List<Task.Result> results = listResults(stage);
    if (results.isEmpty()) {
      return PlanPrinter.RuntimeStatistics.NONE;
    }
    List<String> lines = describeTasks(stage);
    for (Stage consumer : stage.consumers) {
      if (consumer.fragment.id() == stage.fragment.id() && !listResults(consumer).isEmpty()) {
        lines.add("intermediate " + describeTasks(consumer).getFirst());
      }
    }
    int destinationIndex = results.getFirst().reply().operatorStatistics().size() - 1;
    List<String> operatorSuffixes = new ArrayList<>();
    for (int index = 0; index < destinationIndex; index++) {
      LongSummaryStatistics rows = summarize(results, index, OperatorStatistics::rowCount);
      operatorSuffixes.add(
          String.format(
              Locale.ROOT,
              "  (rows: %d, bytes: %d, thread time: %.3f ms, skew: %.2f)",
              rows.getSum(),
              summarize(results, index, OperatorStatistics::byteCount).getSum(),
              summarize(results, index, OperatorStatistics::nanos).getSum() / 1e6,
              rows.getSum() == 0 ? 1 : (double) rows.getMax() / rows.getAverage()));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "output thread time: %.3f ms",
            summarize(results, destinationIndex, OperatorStatistics::nanos).getSum() / 1e6));
    return new PlanPrinter.RuntimeStatistics(lines, operatorSuffixes);
  }

  /** Describes the tasks and scans of a stage that has an accepted attempt. */
  private static List<String> describeTasks(Stage stage) {
    List<Task.Result> results = listResults(stage);
    long[] rowCounts =
        results.stream().mapToLong(result -> result.reply().output().rowCount()).sorted().toArray();
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "tasks: %d, attempts: %d, rows: %d (largest task %d), time: median %.3f ms, slowest %.3f ms on %s",
            results.size(),
            stage.attemptCount,
            LongStream.of(rowCounts).sum(),
            rowCounts[rowCounts.length - 1],
            results.get(results.size() / 2).durationNanos() / 1e6,
            results.getLast().durationNanos() / 1e6,
            results.getLast().node()));
    if (!stage.scans.isEmpty()) {
      ScanStatistics scan =
          results.stream()
              .map(result -> result.reply().scanStatistics())
              .reduce(ScanStatistics.ZERO, ScanStatistics::add);
      lines.add(
          "scanned files: %d, rows: %d, matched: %d, bytes from the store: %d"
              .formatted(
                  scan.fileCount(),
                  scan.scannedRowCount(),
                  scan.outputRowCount(),
                  scan.storeBytes()));
      if (scan.sliceCount() > 0) {
        lines.add(
            "bucket slices: %d, fetched: %d"
                .formatted(scan.sliceCount(), scan.fetchedSliceCount()));
      }
      if (scan.cachedFileCount() > 0) {
        lines.add(
            "result cache hits: %d files, updated for deletes: %d"
                .formatted(scan.cachedFileCount(), scan.updatedFileCount()));
      }
    }
    return lines;
  }

  /** Returns the accepted attempts, fastest first. */
  private static List<Task.Result> listResults(Stage stage) {
    return stage.tasks.stream()
        .filter(Task::isFinished)
        .map(Task::getResult)
        .sorted(Comparator.comparingLong(Task.Result::durationNanos))
        .toList();
  }

  private static LongSummaryStatistics summarize(
      List<Task.Result> results, int operatorIndex, ToLongFunction<OperatorStatistics> statistic) {
    return results.stream()
        .map(result -> result.reply().operatorStatistics().get(operatorIndex))
        .mapToLong(statistic)
        .summaryStatistics();
  }
}
