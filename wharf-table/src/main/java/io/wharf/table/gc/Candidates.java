package io.wharf.table.gc;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore.ObjectInfo;
import io.wharf.table.Snapshot;
import io.wharf.table.format.StoredMaintenance.LogSummary;
import io.wharf.table.log.LogSummaries;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The objects that one collection may delete, until a root names them. Where they come from decides
 * only how much garbage is found: safety rests on the watermark and on {@link #listUnreachable}.
 */
final class Candidates {
  /** Returns the snapshot at a sequence, or throws 72000. */
  interface SnapshotLoader {
    Snapshot loadSnapshot(long sequence) throws IOException;
  }

  /** {@code horizon} is the last sequence whose entry no longer keeps the object. */
  private record Candidate(ObjectInfo object, long tableId, long startSequence, long horizon) {}

  private final Snapshot watermarked;
  private final Map<String, Candidate> byName = new LinkedHashMap<>();

  Candidates(Snapshot watermarked) {
    this.watermarked = watermarked;
  }

  /** Adds {@code object} if it is a table object that no future commit can name. */
  void add(ObjectInfo object) {
    ObjectNames.ParsedName name = ObjectNames.parse(object.name());
    if (name != null
        && name.startSequence() < watermarked.getWatermark(name.tableId()).statementSequence()) {
      addUnchecked(object, name);
    }
  }

  /** Adds {@code object} although a commit may still name it, so it must not be deleted. */
  void addUnchecked(ObjectInfo object, ObjectNames.ParsedName name) {
    byName.put(
        object.name(),
        new Candidate(
            object,
            name.tableId(),
            name.startSequence(),
            RetainedObjects.getHorizon(watermarked, name)));
  }

  /**
   * Returns the candidates that are not in the watermarked snapshot, in an entry after their
   * horizon, or in the snapshot at their horizon.
   *
   * @param dryRun true to store no summaries
   * @param tailSequence the last logged entry up to the watermarked snapshot
   */
  List<ObjectInfo> listUnreachable(
      LogSummaries summaries, SnapshotLoader loader, long tailSequence, boolean dryRun)
      throws IOException {
    RetainedObjects.visitCurrent(watermarked, byName::remove);
    if (!byName.isEmpty()) {
      summaries.visitRange(
          listHorizons(_ -> true)[0],
          tailSequence,
          byName.values().stream().mapToLong(Candidate::startSequence).max().orElseThrow(),
          !dryRun,
          this::removeNamedObjects);
    }
    for (long horizon : listHorizons(this::mayBeInSnapshot)) {
      RetainedObjects.visitTablesAtWatermark(
          loader.loadSnapshot(horizon), watermarked, byName::remove);
    }
    return byName.values().stream().map(Candidate::object).toList();
  }

  private void removeNamedObjects(LogSummary summary) {
    for (LogSummary.Object object : summary.getObjectsList()) {
      Candidate candidate = byName.get(object.getName());
      if (candidate != null && object.getSequence() > candidate.horizon()) {
        byName.remove(object.getName());
      }
    }
  }

  /** Each expired table has its own horizon, and loading a snapshot is slow. */
  private boolean mayBeInSnapshot(Candidate candidate) {
    return !watermarked.isExpiredTable(candidate.tableId());
  }

  private long[] listHorizons(Predicate<Candidate> filter) {
    return byName.values().stream()
        .filter(filter)
        .mapToLong(Candidate::horizon)
        .distinct()
        .sorted()
        .toArray();
  }
}
