package io.wharf.exec.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The batches of each hash partition, in one spill file. Thread-safe. */
public final class SpilledPartitions {
  private final SpillFile file;

  @GuardedBy("this")
  private final List<List<SpillFile.Block>> blocksByPartition =
      Stream.<List<SpillFile.Block>>generate(ArrayList::new)
          .limit(Partitioning.PARTITION_COUNT)
          .toList();

  public SpilledPartitions(SpillFile file) {
    this.file = file;
  }

  public void write(int partition, BatchCodec codec, Batch batch) {
    SpillFile.Block block = file.write(codec, batch);
    synchronized (this) {
      blocksByPartition.get(partition).add(block);
    }
  }

  public synchronized int countNonEmptyPartitions() {
    return (int) blocksByPartition.stream().filter(blocks -> !blocks.isEmpty()).count();
  }

  /** Returns the batches written to {@code partition} so far, one to a morsel. */
  public synchronized BatchSource openPartition(int partition) {
    List<SpillFile.Block> blocks = List.copyOf(blocksByPartition.get(partition));
    return new MorselSource(
        blocks.size(), () -> (index, sink) -> sink.accept(file.read(blocks.get(index))));
  }

  public void close() {
    file.close();
  }
}
