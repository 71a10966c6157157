package io.wharf.protocol.task;

import io.wharf.exec.write.PositionDeleteResult;
import io.wharf.storage.ExportDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an attempt produced: one case for each {@link Fragment.Destination}. */
public sealed interface TaskOutput {
  long rowCount();

  /** Returns the stored form of the data files that the attempt wrote. */
  default List<byte[]> encodedFiles() {
    return List.of();
  }

  /**
   * Returns whether a part of this output is on the attempt's node, until {@link ReleaseAttempts}.
   */
  default boolean isRetained() {
    return switch (this) {
      case Exchanged exchanged ->
          exchanged.exchanges().values().stream().anyMatch(ExchangeOutput::isRetained);
      case Results results -> !results.finished();
      case Exported _, Written _, Marked _, Updated _ -> false;
    };
  }

  /**
   * Exchange output.
   *
   * @param exchanges by exchange id
   * @param keySets by filter id, serialized sets whose union is the attempt's keys
   */
  record Exchanged(
      Map<Integer, ExchangeOutput> exchanges, Map<Integer, List<byte[]>> keySets, long rowCount)
      implements TaskOutput {
    public long getByteCount() {
      return exchanges.values().stream()
          .mapToLong(output -> output.byteOffsets()[output.byteOffsets().length - 1])
          .sum();
    }

    /** Returns an output with the same exchanges and buckets, but no row and no key set. */
    public Exchanged withoutRows() {
      Map<Integer, ExchangeOutput> empty = new HashMap<>();
      exchanges.forEach(
          (id, output) -> {
            int offsetCount = output.pageOffsets().length;
            empty.put(
                id, new ExchangeOutput(new int[offsetCount], new long[offsetCount], List.of()));
          });
      return new Exchanged(empty, Map.of(), 0);
    }
  }

  /** The next rows for the client. Unless {@code finished}, {@link FetchResults} returns more. */
  record Results(List<byte[]> pages, boolean finished, long rowCount) implements TaskOutput {}

  /**
   * New data files, which hold the {@code rowCount} rows that the fragment produced. They are in
   * their stored form, which takes a fraction of the heap.
   */
  record Written(List<byte[]> encodedFiles, long rowCount) implements TaskOutput {}

  /** The staged files of COPY TO, which hold {@code rowCount} rows. */
  record Exported(List<ExportDirectory.StagedFile> files, long rowCount) implements TaskOutput {}

  /** Position deletes. */
  record Marked(PositionDeleteResult positionDeletes, long rowCount) implements TaskOutput {}

  /** The old positions and the new versions of the same rows. */
  record Updated(PositionDeleteResult positionDeletes, List<byte[]> encodedFiles, long rowCount)
      implements TaskOutput {}
}
