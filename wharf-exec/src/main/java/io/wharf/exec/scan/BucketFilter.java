package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.pipeline.Batches;
import io.wharf.schema.Bucketing;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Gatherer;
import java.util.List;

/** The rows of a replicated residual scan that belong to one task's buckets. Thread-safe. */
public final class BucketFilter implements BatchSource {
  private final TableScan scan;
  private final Type keyType;
  private final int keyIndex;
  private final boolean[] isOwnBucket;

  public BucketFilter(PlanNode.Scan node, TableScan scan, List<Integer> ownBuckets) {
    PlanNode.ScanBuckets buckets = requireNonNull(node.buckets());
    this.scan = scan;
    this.keyType = buckets.key().type();
    this.keyIndex = node.outputs().indexOf(buckets.key());
    this.isOwnBucket = new boolean[buckets.bucketing().bucketCount()];
    ownBuckets.forEach(bucket -> isOwnBucket[bucket] = true);
  }

  public TableScan getScan() {
    return scan;
  }

  @Override
  public int getMorselCount() {
    return scan.getMorselCount();
  }

  @Override
  public Reader openReader() {
    Reader reader = scan.openReader();
    Gatherer[] gatherers = Gatherer.createArray(scan.outputIndexes.length);
    int[] rows = new int[Batch.MAX_ROWS];
    return (morselIndex, sink) ->
        reader.read(
            morselIndex,
            batch -> {
              int count = selectRows(batch, rows);
              return count == 0
                  || sink.accept(Batches.selectAscending(gatherers, batch, rows, count));
            });
  }

  private int selectRows(Batch batch, int[] rows) {
    // Each row's bucket is read before a selected row overwrites it.
    Bucketing.computeBuckets(
        keyType, batch.getColumn(keyIndex), batch.rowCount(), isOwnBucket.length, rows);
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      int bucket = rows[row];
      rows[count] = row;
      count += isOwnBucket[bucket] ? 1 : 0;
    }
    return count;
  }
}
