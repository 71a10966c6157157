package io.wharf.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where a rewrite put each row: (input file, position) to (output file, position). Immutable.
 *
 * <p>A row's input rank counts the live rows before it in the concatenated inputs, and its output
 * rank the rows before it in the concatenated outputs. Invariant: ranks map one to one.
 */
public final class PositionMap {
  /**
   * A file that the rewrite read.
   *
   * @param deletedPositions the rows that it skipped
   */
  public record Input(long fileId, int rowCount, RoaringBitmap deletedPositions) {}

  /** A file that the rewrite wrote. */
  public record Output(long fileId, int rowCount) {}

  private final List<Input> inputs;
  private final List<Output> outputs;
  private final Map<Long, Integer> inputIndexes = new HashMap<>();
  private final long[] inputOffsets;
  private final long[] outputOffsets;

  /** Indexed by input rank. Empty if the order is preserved. */
  private final int[] outputRanks;

  private PositionMap(List<Input> inputs, List<Output> outputs, int[] outputRanks) {
    this.inputs = List.copyOf(inputs);
    this.outputs = outputs.stream().filter(output -> output.rowCount() > 0).toList();
    this.outputRanks = outputRanks;
    inputOffsets = new long[inputs.size() + 1];
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      inputIndexes.put(input.fileId(), i);
      inputOffsets[i + 1] =
          inputOffsets[i] + input.rowCount() - input.deletedPositions().getCardinality();
    }
    outputOffsets = new long[this.outputs.size() + 1];
    for (int i = 0; i < this.outputs.size(); i++) {
      outputOffsets[i + 1] = outputOffsets[i] + this.outputs.get(i).rowCount();
    }
    long liveRowCount = inputOffsets[inputs.size()];
    long outputRowCount = outputOffsets[this.outputs.size()];
    if (liveRowCount != outputRowCount
        || (outputRanks.length != 0 && outputRanks.length != liveRowCount)) {
      throw new IllegalArgumentException(
          "rewrite has %d live input rows, %d output rows and %d permuted ranks"
              .formatted(liveRowCount, outputRowCount, outputRanks.length));
    }
  }

  /** Describes a rewrite whose outputs hold the live rows of {@code inputs} in their order. */
  public static PositionMap ofOrder(List<Input> inputs, List<Output> outputs) {
    return new PositionMap(inputs, outputs, new int[0]);
  }

  /**
   * Describes a sorting rewrite.
   *
   * @param sourceRanks for each output rank, the input rank of that row
   */
  public static PositionMap ofPermutation(
      List<Input> inputs, List<Output> outputs, int[] sourceRanks) {
    int[] outputRanks = new int[sourceRanks.length];
    Arrays.fill(outputRanks, -1);
    for (int outputRank = 0; outputRank < sourceRanks.length; outputRank++) {
      int inputRank = sourceRanks[outputRank];
      if (outputRanks[inputRank] != -1) {
        throw new IllegalArgumentException("sourceRanks repeats input rank " + inputRank);
      }
      outputRanks[inputRank] = outputRank;
    }
    return new PositionMap(inputs, outputs, outputRanks);
  }

  /**
   * Adds the new locations of {@code positions} of input {@code fileId} to {@code translated},
   * which is keyed by output file id.
   *
   * @throws WharfException 40001 if the rewrite did not copy one of the rows
   */
  public void translate(long fileId, RoaringBitmap positions, Map<Long, RoaringBitmap> translated) {
    int inputIndex = requireNonNull(inputIndexes.get(fileId), "fileId is not an input");
    Input input = inputs.get(inputIndex);
    if (RoaringBitmap.intersects(positions, input.deletedPositions())
        || positions.nextValue(input.rowCount()) >= 0) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a row of file %d was not copied by its rewrite",
          fileId);
    }
    RoaringBitmap[] bitmaps = new RoaringBitmap[outputs.size()];
    for (IntIterator iterator = positions.getIntIterator(); iterator.hasNext(); ) {
      int position = iterator.next();
      long rank = inputOffsets[inputIndex] + position - input.deletedPositions().rank(position);
      if (outputRanks.length != 0) {
        rank = outputRanks[(int) rank];
      }
      int found = Arrays.binarySearch(outputOffsets, rank);
      int outputIndex = found >= 0 ? found : -found - 2;
      if (bitmaps[outputIndex] == null) {
        bitmaps[outputIndex] =
            translated.computeIfAbsent(outputs.get(outputIndex).fileId(), _ -> new RoaringBitmap());
      }
      bitmaps[outputIndex].add((int) (rank - outputOffsets[outputIndex]));
    }
  }

  public byte[] serialize() {
    Stored.PositionMap.Builder map = Stored.PositionMap.newBuilder();
    for (Input input : inputs) {
      map.addInputsBuilder()
          .setFileId(input.fileId())
          .setRowCount(input.rowCount())
          .setDeletedBitmap(ValueCodec.encodeBitmap(input.deletedPositions()));
    }
    for (Output output : outputs) {
      map.addOutputsBuilder().setFileId(output.fileId()).setRowCount(output.rowCount());
    }
    byte[] ranks = new byte[Math.multiplyExact(outputRanks.length, Integer.BYTES)];
    ByteBuffer.wrap(ranks).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(outputRanks);
    return Envelope.POSITION_MAP.wrap(
        map.setOutputRanks(UnsafeByteOperations.unsafeWrap(ranks)).build());
  }

  public static PositionMap deserialize(String objectName, byte[] bytes) {
    Stored.PositionMap map =
        Envelope.POSITION_MAP.unwrap(objectName, bytes, Stored.PositionMap.parser());
    int[] ranks = new int[map.getOutputRanks().size() / Integer.BYTES];
    map.getOutputRanks()
        .asReadOnlyByteBuffer()
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(ranks);
    return new PositionMap(
        map.getInputsList().stream()
            .map(
                input ->
                    new Input(
                        input.getFileId(),
                        input.getRowCount(),
                        ValueCodec.decodeBitmap(input.getDeletedBitmap())))
            .toList(),
        map.getOutputsList().stream()
            .map(output -> new Output(output.getFileId(), output.getRowCount()))
            .toList(),
        ranks);
  }
}
