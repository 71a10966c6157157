package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.adopt.AdoptionService.AdoptionPlan;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.RowDigest;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.table.AdoptionRule;
import io.wharf.table.AdoptionRule.CopiedFiles;
import io.wharf.table.FileLedger;
import io.wharf.table.TableState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Finds the files of an ADD FILES whose bytes are new to the ledger, although the table has or had
 * their rows, as after another engine's compaction.
 *
 * <p>A row digest recognizes the rewrite of one adopted file, whatever has since happened to its
 * rows. The smallest row hashes likewise recognize a file that contains an adopted one. A sample
 * recognizes live rows of any origin, however they are divided among files. {@link OverlapRule}
 * decides on the files for which neither is conclusive.
 *
 * <p>Invariant: a file is skipped only for an exact digest, or after the lookup of all its rows. A
 * sample, the smallest hashes or an inexact digest can only refuse it.
 */
record RewrittenFiles(StatementExecutor executor, StatementScope scope, long tableId) {
  private static final int MAX_SAMPLE_ROW_COUNT = 64;

  /**
   * The share of a file's rows that the table must have exactly once. Random rows that repeat by
   * chance reach at most 1/e on average, however full the table is.
   */
  private static final double MIN_REPEATED_SHARE = 2.0 / 3;

  /** The sampled rows that a table with a few duplicates may have more than once. */
  private static final int MAX_AMBIGUOUS_ROW_COUNT = 1;

  /** {@link OverlapRule} scans the table for each file, so it gets only the likeliest ones. */
  private static final int MAX_EXAMINED_FILE_COUNT = 3;

  /** Returns {@code plan} without the files that {@code option} skips, or throws 55000. */
  AdoptionPlan applyOption(AdoptionPlan plan, CopiedFiles option) {
    if (option == CopiedFiles.ADD) {
      return plan;
    }
    Map<Long, String> reasons = findKnownDigests(plan);
    Set<Long> provenIds =
        plan.files().stream()
            .filter(file -> reasons.containsKey(file.id()) && RowDigest.isExact(file.rowCount()))
            .map(DataFile::id)
            .collect(Collectors.toSet());
    findContainingFiles(plan)
        .forEach(
            id ->
                reasons.putIfAbsent(
                    id,
                    "it has, alone or with other new files, all sampled rows of an adopted file"));
    if (reasons.isEmpty() || option == CopiedFiles.SKIP) {
      reasons.putAll(findRepeatedRows(plan.removeFiles(reasons.keySet())));
    }
    List<DataFile> suspects =
        plan.files().stream().filter(file -> reasons.containsKey(file.id())).toList();
    if (suspects.isEmpty()) {
      return plan;
    }
    String location = suspects.getFirst().objectName();
    String reason = requireNonNull(reasons.get(suspects.getFirst().id()));
    if (option == CopiedFiles.REFUSE) {
      throw AdoptionRule.createSuspicionError(getTable(scope).getDefinition(), location, reason);
    }
    requireAllRowsPresent(
        plan.removeFiles(
            plan.files().stream()
                .map(DataFile::id)
                .filter(id -> provenIds.contains(id) || !reasons.containsKey(id))
                .collect(Collectors.toSet())),
        reasons);
    scope
        .binding()
        .sendNotice(
            "skipped %d files for their rows, such as \"%s\", because %s"
                .formatted(suspects.size(), location, reason));
    return plan.removeFiles(reasons.keySet());
  }

  /** Throws 55000 unless each row of the {@code suspects} equals its own row of the table. */
  private void requireAllRowsPresent(AdoptionPlan suspects, Map<Long, String> reasons) {
    if (suspects.files().isEmpty()) {
      return;
    }
    Map<Long, Long> repeatedCounts =
        createMatcher().countRepeatedRows(suspects, Integer.MAX_VALUE, ComparisonOperator.EQUAL);
    for (DataFile file : suspects.files()) {
      long repeatedCount = repeatedCounts.getOrDefault(file.id(), 0L);
      if (repeatedCount < file.rowCount()) {
        throw WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot skip \"%s\": %s, but only %d of its %d rows each equal exactly one row of table \"%s\": run ADD FILES for that file alone, WITH (copied_files = 'add') to add all its rows, or WITH (copied_files = 'exclude') to add none, after a MERGE from read_parquet has loaded any new ones",
            file.objectName(),
            reasons.get(file.id()),
            repeatedCount,
            file.rowCount(),
            getTable(scope).getDefinition().name());
      }
    }
  }

  private RowMatcher createMatcher() {
    return new RowMatcher(executor, scope, tableId);
  }

  private TableState getTable(StatementScope source) {
    return requireNonNull(source.catalog().getSnapshot().findTable(tableId));
  }

  /** Returns the reason for each suspect file, by id. */
  private Map<Long, String> findKnownDigests(AdoptionPlan plan) {
    FileLedger ledger = scope.catalog().getSnapshot().getFileLedger();
    Set<UUID> addedMarkers = new HashSet<>();
    Map<Long, String> reasons = new HashMap<>();
    for (DataFile file : plan.files()) {
      UUID marker = requireNonNull(plan.rowMarkers().get(file.id()));
      if (ledger.mayHaveLoaded(tableId, marker) || !addedMarkers.add(marker)) {
        reasons.put(
            file.id(),
            RowDigest.isExact(file.rowCount())
                ? "another of its files has the same rows"
                : "another of its files has the same values in each column");
      }
    }
    return reasons;
  }

  /**
   * Omits the files that have rows which the table has more than once. Rows then repeat by chance,
   * and among many adopted files, some have all their marked rows in any new one.
   */
  private List<Long> findContainingFiles(AdoptionPlan plan) {
    AdoptionPlan candidates =
        plan.removeFiles(
            plan.files().stream()
                .map(DataFile::id)
                .filter(id -> !plan.containingFileIds().contains(id))
                .collect(Collectors.toSet()));
    if (candidates.files().isEmpty()) {
      return List.of();
    }
    Map<Long, Long> ambiguousCounts =
        createMatcher()
            .countRepeatedRows(candidates, MAX_SAMPLE_ROW_COUNT, ComparisonOperator.GREATER);
    return candidates.files().stream()
        .map(DataFile::id)
        .filter(id -> ambiguousCounts.getOrDefault(id, 0L) <= MAX_AMBIGUOUS_ROW_COUNT)
        .toList();
  }

  /** Like {@link #findKnownDigests}. */
  private Map<Long, String> findRepeatedRows(AdoptionPlan plan) {
    TableState table = getTable(scope);
    if (table.getLiveRowCount() == 0) {
      return Map.of();
    }
    Set<Integer> pruningFieldIds = RowMatcher.listPruningFieldIds(table.getDefinition());
    Set<Long> unsampledIds = new HashSet<>();
    for (DataFile file : plan.files()) {
      scope.cancellation().throwIfRequested();
      if (hasUniqueKeys(table.getDefinition(), file)
          || (!plan.containingFileIds().contains(file.id())
              && table.countLiveRows(extractDomains(table.getDefinition(), file, pruningFieldIds))
                  < OverlapRule.MIN_SCATTERED_SHARE * file.rowCount())) {
        unsampledIds.add(file.id());
      }
    }
    AdoptionPlan candidates = plan.removeFiles(unsampledIds);
    if (candidates.files().isEmpty()) {
      return Map.of();
    }
    Map<Long, Long> repeatedCounts =
        createMatcher()
            .countRepeatedRows(candidates, MAX_SAMPLE_ROW_COUNT, ComparisonOperator.EQUAL);
    Map<Long, String> reasons = new HashMap<>();
    for (DataFile file : candidates.files()) {
      long repeatedCount = repeatedCounts.getOrDefault(file.id(), 0L);
      if (repeatedCount >= MIN_REPEATED_SHARE * getSampleRowCount(file)) {
        reasons.put(
            file.id(),
            "%d of %d rows in a sample of that file equal rows of the table"
                .formatted(repeatedCount, getSampleRowCount(file)));
      }
    }
    reasons.putAll(findOverlappingFile(candidates.removeFiles(reasons.keySet()), repeatedCounts));
    return reasons;
  }

  /**
   * Returns at most one suspect. That suffices, because {@code 'skip'} fails for it too: not all of
   * its sampled rows equal exactly one row of the table.
   */
  private Map<Long, String> findOverlappingFile(AdoptionPlan plan, Map<Long, Long> repeatedCounts) {
    Map<Long, Double> sampledShares = new HashMap<>();
    for (DataFile file : plan.files()) {
      long repeatedCount = repeatedCounts.getOrDefault(file.id(), 0L);
      if (repeatedCount > 0 || plan.containingFileIds().contains(file.id())) {
        sampledShares.put(file.id(), (double) repeatedCount / getSampleRowCount(file));
      }
    }
    List<DataFile> files =
        plan.files().stream()
            .filter(file -> sampledShares.containsKey(file.id()))
            .filter(file -> file.rowCount() >= OverlapRule.MIN_ROW_COUNT)
            .sorted(
                Comparator.comparing(
                        (DataFile file) -> plan.containingFileIds().contains(file.id()))
                    .thenComparing(file -> requireNonNull(sampledShares.get(file.id())))
                    .reversed())
            .limit(MAX_EXAMINED_FILE_COUNT)
            .toList();
    for (DataFile file : files) {
      Set<Long> otherIds =
          plan.files().stream()
              .map(DataFile::id)
              .filter(id -> id != file.id())
              .collect(Collectors.toSet());
      String reason =
          new OverlapRule(createMatcher())
              .findRefusalReason(
                  plan.removeFiles(otherIds), requireNonNull(sampledShares.get(file.id())));
      if (reason != null) {
        return Map.of(file.id(), reason);
      }
    }
    return Map.of();
  }

  /** A unique key refuses a single repeated row by itself, unless that has a NULL in the key. */
  private static boolean hasUniqueKeys(TableDefinition table, DataFile file) {
    List<Integer> key = TableKeys.getUniqueKey(table).stream().map(Field::id).toList();
    return !key.isEmpty()
        && file.statistics().stream()
            .filter(column -> column.nullCount() == 0)
            .map(ColumnStatistics::fieldId)
            .toList()
            .containsAll(key);
  }

  private static Map<Integer, Domain> extractDomains(
      TableDefinition table, DataFile file, Set<Integer> fieldIds) {
    Map<Integer, Domain> domains = new HashMap<>();
    for (ColumnStatistics column : file.statistics()) {
      if (fieldIds.contains(column.fieldId()) && column.nanCount() == 0) {
        domains.put(
            column.fieldId(),
            new Domain(
                table.getField(column.fieldId()).type(),
                column.nullCount() == file.rowCount()
                    ? List.of()
                    : List.of(Domain.Range.between(column.minimum(), column.maximum())),
                column.nullCount() != 0));
      }
    }
    return domains;
  }

  private static int getSampleRowCount(DataFile file) {
    return Math.min(file.rowCount(), MAX_SAMPLE_ROW_COUNT);
  }
}
