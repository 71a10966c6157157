package io.wharf.protocol.rollup;

import com.github.luben.zstd.Zstd;
import io.wharf.exec.result.GroupStates;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.BatchCodec;
import java.util.List;

/** The requests between the rollup caches of coordinators. Losing one only causes scans. */
public final class RollupMessages {
  /** Larger sets of states are divided among messages. It counts their heap. */
  public static final long MAX_STATE_BYTES = 8 << 20;

  private static final int COMPRESSION_LEVEL = 1;

  private RollupMessages() {}

  /** A {@link HotRollup.Key}, whose tables are those of the snapshot {@code sequence}. */
  public record Definition(
      PlanNode plan,
      List<Expression> conjuncts,
      List<Variable> liftedColumns,
      EvaluationContext.Conventions conventions,
      long sequence) {}

  /**
   * The sender's uses of a hot rollup since its last announcement.
   *
   * @param readCount the partitions that those queries read, with repetitions
   * @param fields those that any of the sender's rollups of the table read in that time
   */
  public record AnnounceRollupUse(
      Definition definition, List<List<Value>> partitions, long readCount, List<Field> fields)
      implements Request<Acknowledgement> {}

  /**
   * Asks for the entries that the receiver has, of up to {@code maxBytes} of heap. It causes no
   * scan.
   */
  public record FetchRollupEntries(
      Definition definition, List<List<Value>> partitions, long maxBytes)
      implements Request<RollupEntries> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** The states of some partitions in the snapshot {@code sequence}. */
  public record RollupEntries(boolean isRejected, long sequence, List<EncodedEntry> entries) {}

  public record EncodedEntry(List<Value> partitionValues, EncodedStates states) {}

  /**
   * The rows of a small write that may commit soon.
   *
   * @param sequence of a snapshot in which the table has {@code fields}
   */
  public record ShareChangedRows(
      long tableId, long sequence, List<Field> fields, byte[] batch, List<RowIndexes> changes)
      implements Request<Acknowledgement> {}

  public record RowIndexes(ChangeKey key, int[] removedRows, int[] addedRows) {}

  /** The deltas of a large write that may commit soon. */
  public record ShareStateDeltas(Definition definition, List<EncodedDelta> deltas)
      implements Request<Acknowledgement> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  public record EncodedDelta(ChangeKey key, EncodedStates removed, EncodedStates added) {}

  /** Compressed, because most bytes of a sum's state are zero. */
  public record EncodedStates(List<byte[]> pages) {
    public static EncodedStates encode(GroupStates states) {
      BatchCodec codec = new BatchCodec();
      return new EncodedStates(
          Lists.mapAll(
              states.batches(), batch -> Zstd.compress(codec.encode(batch), COMPRESSION_LEVEL)));
    }

    public GroupStates decode() {
      return GroupStates.collect(
          sink -> pages.forEach(page -> sink.accept(BatchCodec.decode(Zstd.decompress(page)))));
    }
  }
}
