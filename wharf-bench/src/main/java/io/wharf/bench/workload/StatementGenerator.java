package io.wharf.bench.workload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.bench.workload.Query.Kind;
import java.util.List;
import java.util.SplittableRandom;

/** Draws statements and their parameters for one freshly loaded table. Thread-safe. */
public final class StatementGenerator {
  private static final ZipfTable DAYS_BACK = new ZipfTable(Dataset.LAST_DAY);

  private final Dataset dataset;
  private final boolean erases;
  private final List<Kind> dashboardKinds;
  private final SplittableRandom random;

  @GuardedBy("this")
  private long deleteCount;

  @GuardedBy("this")
  private long updateCount;

  @GuardedBy("this")
  private long ingestCount;

  public StatementGenerator(Dataset dataset) {
    this(dataset, false, Kind.MEASURED);
  }

  /**
   * If {@code erases}, W1 is an ERASE instead of a DELETE. The {@code dashboardKinds} keep their
   * relative shares.
   */
  public StatementGenerator(Dataset dataset, boolean erases, List<Kind> dashboardKinds) {
    this.dashboardKinds = dashboardKinds;
    this.erases = erases;
    this.dataset = dataset;
    random = new SplittableRandom(dataset.seed());
    // Rank 1 of the shuffle is the largest customer, so deletes start at a random rank.
    deleteCount = random.nextLong(dataset.getCustomerCount());
  }

  public Dataset getDataset() {
    return dataset;
  }

  public synchronized long drawArrivalGapNanos(double ratePerSecond) {
    return (long) (random.nextExponential() / ratePerSecond * 1e9);
  }

  public synchronized Query drawDashboardQuery() {
    int percentile =
        random.nextInt(dashboardKinds.stream().mapToInt(kind -> kind.dashboardPercent).sum());
    for (Kind kind : dashboardKinds) {
      percentile -= kind.dashboardPercent;
      if (percentile < 0) {
        return drawQuery(kind);
      }
    }
    throw new AssertionError(
        "the shares of " + dashboardKinds + " end before the drawn percentile");
  }

  public synchronized Query drawQuery(Kind kind) {
    long argument =
        switch (kind) {
          case D1, A2, CHECKSUM, ROW_COUNT -> 0;
          case D2 -> Dataset.COUNTRIES.getRank(random.nextLong());
          case D3 -> Dataset.CARRIERS.getRank(random.nextLong());
          case D4 -> 1 + random.nextLong(dataset.getCustomerCount());
          case D5 -> 1 + random.nextLong(dataset.rowCount());
          case D6 -> Dataset.HUBS.getRank(random.nextLong());
          case D7, A1 -> random.nextInt(Dataset.MAX_WEIGHT_GRAMS / 2, Dataset.MAX_WEIGHT_GRAMS);
        };
    return new Query(kind, kind == Kind.D5 ? dataset.getDay(argument) : drawDay(), argument);
  }

  /** Returns each customer once before it repeats any. */
  public synchronized Write drawDelete() {
    long customerCount = dataset.getCustomerCount();
    long rank = Dataset.shuffle(deleteCount++ % customerCount, customerCount);
    return new Write.DeleteCustomer(Dataset.shuffle(rank, customerCount), erases);
  }

  public synchronized Write drawUpdate() {
    return createUpdate(1 + random.nextLong(dataset.rowCount()));
  }

  public synchronized Write drawRangeUpdate() {
    return new Write.UpdateCharges(drawDay(), Dataset.HUBS.getRank(random.nextLong()));
  }

  public synchronized Write drawIngest() {
    return new Write.Ingest(dataset, ingestCount++);
  }

  /** Returns W1 for an odd customer or W2 on a new row of an even one, so no two share a row. */
  public synchronized Write drawDisjointWrite() {
    if (random.nextBoolean()) {
      while (true) {
        if (drawDelete() instanceof Write.DeleteCustomer delete && delete.customer() % 2 == 1) {
          return delete;
        }
      }
    }
    while (true) {
      long id = Dataset.shuffle(updateCount++ % dataset.rowCount(), dataset.rowCount());
      if (dataset.getCustomer(id) % 2 == 0) {
        return createUpdate(id);
      }
    }
  }

  /** Returns W1 or W2 with a Zipf(1.0) key. */
  public synchronized Write drawHotWrite() {
    return random.nextBoolean()
        ? new Write.DeleteCustomer(drawZipfRank(dataset.getCustomerCount()), erases)
        : createUpdate(
            Dataset.shuffle(
                Math.min(drawZipfRank(dataset.rowCount()), Integer.MAX_VALUE), dataset.rowCount()));
  }

  private long drawZipfRank(long rankCount) {
    double eulerConstant = 0.5772;
    double harmonicSum = random.nextDouble() * (Math.log((double) rankCount + 0.5) + eulerConstant);
    return Math.clamp(Math.round(Math.exp(harmonicSum - eulerConstant)), 1, rankCount);
  }

  private Write createUpdate(long id) {
    return new Write.UpdateStatus(id, random.nextInt(Dataset.STATUSES.size()));
  }

  private int drawDay() {
    return Dataset.LAST_DAY - (random.nextBoolean() ? 0 : DAYS_BACK.getRank(random.nextLong()));
  }
}
