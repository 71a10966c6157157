package io.wharf.table.commit;

import static java.util.Objects.requireNonNull;

import io.wharf.error.Completions;
import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import io.wharf.table.ScanRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Answers {@link RowCheck}s with one evaluator call for each distinct read, in parallel. */
final class RowChecker {
  private record ReadKey(long tableId, int schemaVersion, ByteBuffer predicate) {}

  private final PredicateEvaluator evaluator;
  private final PositionLoader loader;
  private final Executor executor;

  RowChecker(PredicateEvaluator evaluator, PositionLoader loader, Executor executor) {
    this.evaluator = evaluator;
    this.loader = loader;
    this.executor = executor;
  }

  CompletableFuture<Boolean> matchesAny(List<RowCheck> checks) {
    Map<ReadKey, List<RowCheck>> checksByRead = new LinkedHashMap<>();
    for (RowCheck check : checks) {
      ScanRead read = check.read();
      if (read.predicate().length == 0) {
        return CompletableFuture.completedFuture(true);
      }
      checksByRead
          .computeIfAbsent(
              new ReadKey(read.tableId(), read.schemaVersion(), ByteBuffer.wrap(read.predicate())),
              _ -> new ArrayList<>())
          .add(check);
    }
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (List<RowCheck> group : checksByRead.values()) {
      result =
          result.thenCombine(
              CompletableFuture.supplyAsync(() -> evaluate(group), executor), Boolean::logicalOr);
    }
    return result;
  }

  /** Returns the first check that matches, found by bisection, or null if none does. */
  @Nullable RowCheck findFirstMatch(List<RowCheck> checks) {
    if (!awaitMatch(checks)) {
      return null;
    }
    List<RowCheck> candidates = checks;
    while (candidates.size() > 1) {
      List<RowCheck> firstHalf = candidates.subList(0, candidates.size() / 2);
      candidates =
          awaitMatch(firstHalf)
              ? firstHalf
              : candidates.subList(firstHalf.size(), candidates.size());
    }
    return candidates.getFirst();
  }

  private boolean awaitMatch(List<RowCheck> checks) {
    return Completions.join(matchesAny(checks));
  }

  private boolean evaluate(List<RowCheck> checks) {
    List<RowCheck.FileRows> allRows =
        checks.stream().flatMap(check -> check.rows().stream()).toList();
    loader.prefetch(allRows.stream().flatMap(rows -> Stream.ofNullable(rows.positions())).toList());
    Map<Long, DataFile> files = new LinkedHashMap<>();
    Map<Long, RoaringBitmap> skippedPositions = new HashMap<>();
    for (RowCheck.FileRows rows : allRows) {
      DataFile file = rows.file();
      files.put(file.id(), file);
      if (rows.positions() == null) {
        skippedPositions.put(file.id(), new RoaringBitmap());
      } else {
        skippedPositions
            .computeIfAbsent(file.id(), _ -> RoaringBitmap.bitmapOfRange(0, file.rowCount()))
            .andNot(loader.loadPositions(rows.positions()));
      }
    }
    List<FileVersion> versions = new ArrayList<>();
    for (DataFile file : files.values()) {
      versions.add(
          new FileVersion(
              file,
              FileVersion.UNASSIGNED,
              FileVersion.UNASSIGNED,
              DeletedSet.of(requireNonNull(skippedPositions.get(file.id()))),
              false));
    }
    ScanRead read = checks.getFirst().read();
    return evaluator.matchesAnyRow(read, versions);
  }
}
