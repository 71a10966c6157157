package io.wharf.protocol.view;

import com.github.luben.zstd.Zstd;
import io.wharf.exec.result.GroupStates;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.sql.collection.Lists;
import io.wharf.type.Value;
import io.wharf.vector.BatchCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests between the views of coordinators. Losing one only causes scans. */
public final class ViewMessages {
  private static final int COMPRESSION_LEVEL = 1;

  private ViewMessages() {}

  /** Among the committed states of one table, equal stamps imply equal rows. */
  public record TableStamp(long nextRowId, long liveRowCount) {}

  /**
   * The sender's uses of a view since its last announcement.
   *
   * @param shape null for a declared view, which each coordinator finds in the catalog
   * @param sequence of the sender's snapshot
   * @param readCount the partitions that those queries read, with repetitions
   */
  public record AnnounceViewUse(
      String digest,
      @Nullable ViewShape shape,
      long sequence,
      List<List<Value>> partitions,
      long readCount)
      implements Request<Acknowledgement> {}

  /**
   * Asks for the states in the snapshot {@code sequence} that the receiver has. It causes no scan.
   */
  public record FetchViewStates(
      String digest, long sequence, List<List<Value>> partitions, long maxBytes)
      implements Request<FetchedStates> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** {@code failure} is null unless something keeps the leader from filling the view. */
  public record FetchedStates(
      boolean isRejected, @Nullable String failure, List<PartitionStates> partitions) {}

  /** The deltas of writes that may commit soon, computed in the snapshot {@code sequence}. */
  public record ShareViewDeltas(long sequence, List<SharedDelta> deltas)
      implements Request<Acknowledgement> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  public record SharedDelta(
      String digest,
      List<TableStamp> joinedStamps,
      ChangeKey key,
      EncodedStates removed,
      EncodedStates added) {}

  /** {@code removed} is null if {@code added} are all states of the partition, and not a delta. */
  public record PartitionStates(
      List<Value> partitionValues, @Nullable EncodedStates removed, EncodedStates added) {}

  /**
   * One object of a view in the store. With its predecessors, it gives the states of some
   * partitions in the snapshot {@code sequence}.
   *
   * @param shape null except in the first object of a chain
   * @param stamps of the shape's tables
   * @param droppedPartitions those whose states in the predecessors are no longer valid
   */
  public record StoredSegment(
      @Nullable ViewShape shape,
      long sequence,
      List<TableStamp> stamps,
      List<PartitionStates> partitions,
      List<List<Value>> droppedPartitions) {}

  /** Compressed, because most bytes of a sum's state are zero. */
  public record EncodedStates(List<byte[]> pages) {
    public static EncodedStates encode(GroupStates states) {
      return new EncodedStates(
          Lists.mapAll(
              states.batches(),
              batch -> Zstd.compress(new BatchCodec().encode(batch), COMPRESSION_LEVEL)));
    }

    public GroupStates decode() {
      return GroupStates.collect(
          sink -> pages.forEach(page -> sink.accept(BatchCodec.decode(Zstd.decompress(page)))));
    }
  }
}
