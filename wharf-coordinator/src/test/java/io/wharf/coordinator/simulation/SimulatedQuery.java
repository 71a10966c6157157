package io.wharf.coordinator.simulation;

import io.wharf.exec.cache.CachedFile;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.RunTask;
import io.wharf.sql.plan.Exchange;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A plan with its input and its costs, what its tasks compute, and its expected result.
 *
 * @param files what each scan of {@code plan} reads, with consecutive ids
 * @param nanosPerSegment the CPU time to scan one segment
 * @param nanosPerRow the CPU time to process one {@link Row} of an exchange
 * @param bytesPerRow the size that a {@link Row} is reported to have
 * @param isSkewed whether half of the rows go to the first bucket
 */
record SimulatedQuery(
    PlanGenerator.Plan plan,
    List<FileVersion> files,
    long nanosPerSegment,
    long nanosPerRow,
    long bytesPerRow,
    boolean isSkewed) {
  static final int SEGMENT_ROWS = CachedFile.MAX_SEGMENT_ROWS;

  static FileVersion createFile(long fileId, int segmentCount) {
    return createFileWithRows(fileId, segmentCount * SEGMENT_ROWS - 1);
  }

  static FileVersion createFileWithRows(long fileId, int rowCount) {
    DataFile file =
        new DataFile(
            fileId,
            "f",
            rowCount,
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null);
    return new FileVersion(file, 0, 1, DeletionVector.EMPTY, true);
  }

  int countSegments(long fileId) {
    return Math.ceilDiv(
        files.get((int) (fileId - files.getFirst().file().id())).file().rowCount(), SEGMENT_ROWS);
  }

  /** Returns the rows of the root of the fragment of {@code task}. */
  List<Row> computeRows(
      EventLoop loop,
      RunTask task,
      boolean isVolatile,
      List<Long> segmentIds,
      List<Row> inputRows) {
    long version = isVolatile ? task.attemptNumber() + 1L : 0;
    if (task.files().isEmpty()) {
      return inputRows.stream()
          .map(
              row ->
                  new Row(
                      row.segmentId(),
                      row.scanVersion(),
                      Hashing.mix(row.key()) + version,
                      row.buildDigest()))
          .toList();
    }
    if (!task.inputs().isEmpty()) {
      checkRows(loop, "a build side", inputRows, 1);
    }
    long buildDigest = inputRows.stream().mapToLong(row -> Hashing.mix(row.key())).sum();
    return segmentIds.stream()
        .map(id -> new Row(id, version, Hashing.mix(id) + version, buildDigest))
        .toList();
  }

  /**
   * Divides {@code rows} among the buckets of {@code exchange}, and appends them to {@code pages}.
   */
  ExchangeOutput writeExchange(
      RunTask task, Exchange exchange, List<Row> rows, List<byte[]> pages) {
    int bucketCount = exchange.kind() == Exchange.Kind.BROADCAST ? 1 : task.bucketCount();
    long salt = exchange.kind() == Exchange.Kind.ARBITRARY ? task.attemptNumber() : exchange.id();
    Map<Integer, List<Row>> buckets = new HashMap<>();
    for (Row row : rows) {
      long hash = Hashing.mix(row.key() + salt);
      int bucket = isSkewed && hash < 0 ? 0 : Math.floorMod(hash, bucketCount);
      buckets.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(row);
    }
    int[] pageOffsets = new int[bucketCount + 1];
    long[] byteOffsets = new long[bucketCount + 1];
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      List<Row> bucketRows = buckets.getOrDefault(bucket, List.of());
      if (!bucketRows.isEmpty()) {
        pages.add(Row.encodePage(bucketRows));
      }
      pageOffsets[bucket + 1] = pages.size();
      byteOffsets[bucket + 1] = byteOffsets[bucket] + bytesPerRow * bucketRows.size();
    }
    return new ExchangeOutput(
        pageOffsets,
        byteOffsets,
        byteOffsets[bucketCount] <= task.inlineBytes() ? pages : List.of());
  }

  void checkResult(EventLoop loop, List<Row> rows) {
    checkRows(loop, "the result", rows, plan.copyCount());
  }

  private void checkRows(EventLoop loop, String name, List<Row> rows, int copyCount) {
    Map<Long, List<Row>> copiesById = new HashMap<>();
    rows.forEach(
        row -> copiesById.computeIfAbsent(row.segmentId(), _ -> new ArrayList<>()).add(row));
    for (FileVersion version : files) {
      for (int index = 0; index < countSegments(version.file().id()); index++) {
        long segmentId = Row.toSegmentId(version.file().id(), index);
        List<Row> copies = Objects.requireNonNullElse(copiesById.remove(segmentId), List.of());
        loop.checkInvariant(copies.size() >= copyCount, "%s lacks segment %d", name, segmentId);
        loop.checkInvariant(
            copies.size() <= copyCount, "%s duplicates segment %d", name, segmentId);
        for (Row copy : copies) {
          loop.checkInvariant(
              copy.scanVersion() == copies.getFirst().scanVersion()
                  && copy.buildDigest() == rows.getFirst().buildDigest(),
              "%s mixes the attempts of an unrepeatable task",
              name);
        }
      }
    }
    loop.checkInvariant(
        copiesById.isEmpty(), "%s has unknown segments %s", name, copiesById.keySet());
  }
}
