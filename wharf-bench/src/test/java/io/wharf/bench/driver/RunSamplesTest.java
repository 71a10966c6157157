package io.wharf.bench.driver;

import static io.wharf.bench.driver.RunSamples.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.MergeOverlap;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunSamplesTest {
  private final RunSamples samples =
      new RunSamples(
          new LoadProfile(
              1,
              List.of(new LoadProfile.Burst(5, 3, 10)),
              1,
              1,
              Duration.ZERO,
              Duration.ofSeconds(100),
              Optional.of(Duration.ofSeconds(20)),
              Duration.ofSeconds(60)));

  @Test
  void assignsReadsToPhasesWindowsAndBursts() {
    samples.mergeStartNanos = 20 * SECOND;
    samples.mergeEndNanos = 30 * SECOND - 1;
    for (long second = 0; second < 100; second++) {
      samples.recordRead(
          Kind.D1, second * SECOND, second * SECOND + (second == 47 ? 2 * SECOND : SECOND / 1000));
    }
    samples.recordRead(Kind.A1, 0, 9 * SECOND);

    Map<String, Object> metrics = samples.summarize(_ -> false);

    assertThat(metrics)
        .containsEntry("dashboard_before_merge_count", 20L)
        .containsEntry("dashboard_during_merge_count", 10L)
        .containsEntry("dashboard_during_merge_p99_ms", 1.0)
        .containsEntry("dashboard_after_merge_count", 60L)
        .containsEntry("dashboard_burst1_count", 3L)
        .containsEntry("worst_window_second", 40L);
    assertThat((double) metrics.get("worst_window_p99_ms")).isBetween(2000.0, 2002.0);
    assertThat((List<?>) metrics.get("windows")).hasSize(10);
  }

  @Test
  void separatesWritesThatShareNoRowWithMerge() {
    Dataset dataset = Dataset.ofDefaultCorrections(1, 20_000, 1);
    List<Long> mergedIds =
        LongStream.rangeClosed(1, 2 * dataset.rowCount())
            .filter(id -> dataset.getAction(id, Corrections.RECENT) != Action.NONE)
            .boxed()
            .toList();
    for (long id : mergedIds) {
      samples.recordCommit("w2", new Write.UpdateStatus(id, 0), 0, SECOND);
      samples.recordCommit(
          "w3", new Write.UpdateCharges(dataset.getDay(id), dataset.getOriginHub(id)), 0, SECOND);
    }
    for (long customer = 1; customer <= dataset.getCustomerCount(); customer++) {
      samples.recordCommit("w1", new Write.DeleteCustomer(customer, false), 0, SECOND);
    }

    assertThat(samples.summarize(new MergeOverlap(dataset, Corrections.RECENT)::sharesRow))
        .containsEntry(
            "disjoint_commit_count",
            dataset.getCustomerCount()
                - mergedIds.stream().map(dataset::getCustomer).distinct().count());
  }
}
