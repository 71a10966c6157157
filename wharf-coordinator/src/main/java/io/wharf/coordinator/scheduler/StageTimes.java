package io.wharf.coordinator.scheduler;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The durations of a stage's finished tasks.
 *
 * @param slowNanos their 90th percentile
 */
record StageTimes(long medianNanos, long slowNanos, long medianInputSize) {
  /** Returns null unless at least half of the tasks of {@code stage} have finished. */
  static @Nullable StageTimes measure(Stage stage) {
    long[] durations = new long[stage.tasks.size()];
    long[] inputSizes = new long[durations.length];
    int count = 0;
    for (Task task : stage.tasks) {
      if (task.state instanceof Task.Result result) {
        durations[count] = result.durationNanos();
        inputSizes[count++] = task.getInputSize();
      }
    }
    if (2 * count < durations.length) {
      return null;
    }
    Arrays.sort(durations, 0, count);
    Arrays.sort(inputSizes, 0, count);
    return new StageTimes(durations[count / 2], durations[count * 9 / 10], inputSizes[count / 2]);
  }

  double estimateMedianNanos(Task task) {
    return medianNanos * Math.max(1, task.getInputSize() / (1.0 + medianInputSize));
  }

  /** Returns a time that few healthy tasks with the input of {@code task} exceed. */
  double estimateSlowNanos(Task task) {
    return Math.max((double) slowNanos, estimateMedianNanos(task));
  }
}
