package io.wharf.worker;

import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.tuning.BusyTimer;
import io.wharf.tuning.Tracing;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs where an attempt's time went, for wharf-bench/scripts/time_report.py. The pool's times are
 * those of the statement on this node, so concurrent attempts of one statement share them.
 */
final class AttemptTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptTrace.class);

  /** The time in which an operator waits for pages of an exchange. */
  final BusyTimer inputTimer = new BusyTimer();

  /** The time in which the request's thread runs operators, or waits for their input. */
  final BusyTimer callerTimer = new BusyTimer();

  private final RunTask task;
  private final CpuAccount account;
  private final long receivedNanos = System.nanoTime();
  private long admittedNanos;
  private long preparedNanos;
  private long computedNanos;
  private long initialCpuNanos;
  private long initialRunningNanos;
  private long initialRunnableNanos;

  /** Null until the attempt has produced it. */
  private @Nullable TaskOutput output;

  AttemptTrace(RunTask task, CpuAccount account) {
    this.task = task;
    this.account = account;
  }

  CpuAccount getAccount() {
    return account;
  }

  void recordAdmission() {
    admittedNanos = System.nanoTime();
  }

  /** Records that the attempt has its file descriptors and key sets. */
  void recordPreparation() {
    if (Tracing.IS_ENABLED) {
      preparedNanos = System.nanoTime();
      initialCpuNanos = account.getUsedNanos();
      initialRunningNanos = account.runningTimer.getBusyNanos();
      initialRunnableNanos = account.runnableTimer.getBusyNanos();
    }
  }

  void recordOutput(TaskOutput newOutput) {
    computedNanos = System.nanoTime();
    output = newOutput;
  }

  /** Logs the columns that {@code ATTEMPT_COLUMNS} of the report names. */
  void logEnd(Attempt attempt) {
    if (!Tracing.IS_ENABLED) {
      return;
    }
    long endNanos = System.nanoTime();
    long runningNanos = account.runningTimer.getBusyNanos() - initialRunningNanos;
    LongStream tenthsOfMillis =
        LongStream.of(
                endNanos - receivedNanos,
                admittedNanos - receivedNanos,
                preparedNanos - admittedNanos,
                account.getUsedNanos() - initialCpuNanos,
                runningNanos,
                account.runnableTimer.getBusyNanos() - initialRunnableNanos - runningNanos,
                callerTimer.getBusyNanos(),
                attempt.getRoundTrips().getWaitNanos(),
                inputTimer.getBusyNanos(),
                output == null ? 0 : endNanos - computedNanos)
            .map(nanos -> nanos / 100_000);
    ScanStatistics scan = attempt.getScanStatistics();
    LongStream thousands =
        LongStream.of(
                scan.scannedRowCount(),
                scan.storeBytes(),
                output instanceof TaskOutput.Exchanged exchanged ? exchanged.getByteCount() : 0)
            .map(count -> count / 1000);
    LOGGER.info(
        "trace attempt {} {} {}",
        Integer.toHexString(task.statement().statementId().hashCode()),
        task.attemptNumber(),
        LongStream.concat(tenthsOfMillis, thousands)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(" ")));
  }
}
