package io.wharf.bench.workload;

import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which writes select a row that a MERGE updates, deletes or inserts. */
public final class MergeOverlap {
  private final Dataset dataset;
  private final Corrections corrections;
  private final List<BitSet> hubsByDay =
      Stream.generate(BitSet::new).limit(Dataset.DAY_COUNT).toList();
  private final BitSet customers;

  /** Hashes every id of {@code dataset} once, on all cores. */
  public MergeOverlap(Dataset dataset, Corrections corrections) {
    this.dataset = dataset;
    this.corrections = corrections;
    customers =
        IntStream.range(0, Dataset.DAY_COUNT)
            .parallel()
            .collect(BitSet::new, this::scanDay, BitSet::or);
  }

  public boolean sharesRow(Write write) {
    return switch (write) {
      case Write.DeleteCustomer(long customer, _) -> customers.get(Math.toIntExact(customer));
      case Write.UpdateStatus(long id, _) -> dataset.getAction(id, corrections) != Action.NONE;
      case Write.UpdateCharges(int day, int hub) -> hubsByDay.get(day).get(hub);
      case Write.Ingest _ -> false;
      case Write.Merge _ -> true;
    };
  }

  private void scanDay(BitSet mergedCustomers, int day) {
    dataset.forEachId(
        day,
        corrections,
        id -> {
          if (dataset.getAction(id, corrections) != Action.NONE) {
            mergedCustomers.set(Math.toIntExact(dataset.getCustomer(id)));
            hubsByDay.get(day).set(dataset.getOriginHub(id));
          }
        });
  }
}
