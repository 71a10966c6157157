package io.wharf.table.commit;

import static java.util.Objects.requireNonNull;

import io.wharf.error.Completions;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.ScanRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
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
  private record ReadKey(
      long tableId, int schemaVersion, ByteBuffer predicate, boolean checksUniqueness) {}

  private final PredicateEvaluator evaluator;
  private final PositionLoader loader;
  private final Executor executor;
  private final Runnable cancellationCheck;

  RowChecker(PredicateEvaluator evaluator, PositionLoader loader, Executor executor) {
    this(evaluator, loader, executor, () -> {});
  }

  private RowChecker(
      PredicateEvaluator evaluator,
      PositionLoader loader,
      Executor executor,
      Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
    this.evaluator = evaluator;
    this.loader = loader;
    this.executor = executor;
  }

  /** Returns a checker whose waits and evaluations end once {@code check} throws. */
  RowChecker withCancellationCheck(Runnable check) {
    return new RowChecker(evaluator, loader, executor, check);
  }

  CompletableFuture<Boolean> matchesAny(List<RowCheck> checks) {
    if (checks.stream().anyMatch(RowChecker::readsAllRows)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (List<RowCheck> group : groupByRead(checks)) {
      result = result.thenCombine(startEvaluation(group), Boolean::logicalOr);
    }
    return result;
  }

  /**
   * Returns a check that matches, of the first read that has one, or null if none does. Uniqueness
   * checks come last, because the retry after a conflict may have no duplicate.
   */
  @Nullable RowCheck findFirstMatch(List<RowCheck> checks) {
    List<List<RowCheck>> groups =
        groupByRead(
            checks.stream().sorted(Comparator.comparing(RowChecker::checksUniqueness)).toList());
    List<CompletableFuture<Boolean>> matches = groups.stream().map(this::startEvaluation).toList();
    for (int index = 0; index < groups.size(); index++) {
      if (Completions.await(matches.get(index), cancellationCheck)) {
        return isolateMatch(groups.get(index));
      }
    }
    return null;
  }

  /**
   * Returns one that matches of {@code checks}, which have one read and include a match. The most
   * expensive one is found by elimination, so the rows of a large commit are not read again.
   */
  private RowCheck isolateMatch(List<RowCheck> checks) {
    List<RowCheck> candidates =
        checks.stream()
            .sorted(Comparator.comparingLong(check -> RowCheck.estimateCost(List.of(check))))
            .toList();
    while (candidates.stream().map(RowCheck::otherId).distinct().count() > 1) {
      List<RowCheck> cheaper = candidates.subList(0, candidates.size() / 2);
      candidates =
          Completions.await(startEvaluation(cheaper), cancellationCheck)
              ? cheaper
              : candidates.subList(cheaper.size(), candidates.size());
    }
    return candidates.getFirst();
  }

  private static boolean checksUniqueness(RowCheck check) {
    return check.read().uniqueViolation() != null;
  }

  private static boolean readsAllRows(RowCheck check) {
    return check.read().predicate().length == 0;
  }

  private static List<List<RowCheck>> groupByRead(List<RowCheck> checks) {
    Map<ReadKey, List<RowCheck>> checksByRead = new LinkedHashMap<>();
    for (RowCheck check : checks) {
      ScanRead read = check.read();
      checksByRead
          .computeIfAbsent(
              new ReadKey(
                  read.tableId(),
                  read.schemaVersion(),
                  ByteBuffer.wrap(read.predicate()),
                  checksUniqueness(check)),
              _ -> new ArrayList<>())
          .add(check);
    }
    return List.copyOf(checksByRead.values());
  }

  private CompletableFuture<Boolean> startEvaluation(List<RowCheck> checks) {
    return readsAllRows(checks.getFirst())
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.supplyAsync(() -> evaluate(checks), executor);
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
              DeletionVector.of(requireNonNull(skippedPositions.get(file.id()))),
              false));
    }
    ScanRead read = checks.getFirst().read();
    return evaluator.matchesAnyRow(read, versions, cancellationCheck);
  }
}
