package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Environment;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.LogSummary;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stored summaries of what segments of the log introduce, so that maintenance reads each entry
 * once. Thread-safe, and any number of nodes may write them.
 *
 * <p>Invariant: a stored summary is complete for the range in its name. A missing one is rebuilt
 * from the entries, and an expired entry is an error, so a reader never gets too few objects.
 */
public final class LogSummaries {
  public static final String PREFIX = "gc/summaries/";
  public static final int DEFAULT_SEGMENT_ENTRIES = 1024;

  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "(00\\d{18})-(\\d{1,18})-(\\d{1,18})");

  /** No object that the entries name has a start sequence below {@code minStartSequence}. */
  private record Segment(long firstSequence, long lastSequence, long minStartSequence) {
    String getObjectName() {
      return PREFIX + LogStore.pad(firstSequence) + "-" + lastSequence + "-" + minStartSequence;
    }
  }

  private final CommitLog log;
  private final Environment environment;
  private final int segmentEntries;
  private volatile long summarizedSequence;

  public LogSummaries(CommitLog log, int segmentEntries) {
    this.log = log;
    this.segmentEntries = segmentEntries;
    environment = log.getEnvironment();
  }

  /** Stores the summaries of complete segments, preferably while their entries are in memory. */
  public void writeIfDue() throws IOException {
    Snapshot latest = log.getLatest();
    long end = latest.getSequence() / segmentEntries * segmentEntries;
    long start = latest.getWarehouseWatermark().snapshotSequence();
    while (end > summarizedSequence) {
      try {
        visitRange(start, end, -1, true, _ -> {});
        summarizedSequence = end;
      } catch (IOException | WharfException e) {
        // A collector may have expired entries after start, which then need no summary.
        long horizon = log.readToTail().getWarehouseWatermark().snapshotSequence();
        if (horizon == start) {
          throw e;
        }
        start = horizon;
      }
    }
  }

  /**
   * Visits summaries that cover entries (start, end], and perhaps others; 72000 if an entry that it
   * needs has expired.
   *
   * @param maxStartSequence a segment whose objects all started after this may be skipped
   * @param storesSummaries whether to store the missing summaries, from which a later call resumes
   */
  public void visitRange(
      long start,
      long end,
      long maxStartSequence,
      boolean storesSummaries,
      Consumer<LogSummary> visitor)
      throws IOException {
    NavigableMap<Long, Segment> stored = new TreeMap<>();
    listSegments(environment.store())
        .forEach(segment -> stored.put(segment.firstSequence(), segment));
    for (long first = start + 1; first <= end; ) {
      Map.Entry<Long, Segment> floor = stored.floorEntry(first);
      if (floor != null
          && floor.getValue().lastSequence() >= first
          && (floor.getValue().minStartSequence() > maxStartSequence
              || tryVisitStored(floor.getValue(), visitor))) {
        first = floor.getValue().lastSequence() + 1;
        continue;
      }
      long last = Math.min(end, Math.ceilDiv(first, segmentEntries) * segmentEntries);
      LogSummary summary = summarizeEntries(first, last);
      if (storesSummaries && last % segmentEntries == 0) {
        try {
          writeSummary(first, last, summary);
        } catch (WharfException e) {
          // A summary only saves work, and a collection must be able to free a full store.
          if (e.getSqlState() != SqlState.DISK_FULL) {
            throw e;
          }
        }
      }
      visitor.accept(summary);
      first = last + 1;
    }
  }

  /** Returns the locations of the files that entries (start, end] adopt. */
  public Set<String> listAdoptedLocations(long start, long end) throws IOException {
    NavigableSet<Long> sequences = new TreeSet<>();
    visitRange(
        start,
        end,
        Long.MAX_VALUE,
        true,
        summary -> summary.getAdoptionsList().forEach(entry -> sequences.add(entry.getSequence())));
    Set<String> locations = ConcurrentHashMap.newKeySet();
    environment.runInParallel(
        List.copyOf(sequences.subSet(start, false, end, true)),
        sequence -> {
          for (Change change : log.readChanges(sequence).changes()) {
            if (change instanceof Change.WriteRows write) {
              write.addedFiles().stream()
                  .map(DataFile::objectName)
                  .filter(ExternalFiles::isLocation)
                  .forEach(locations::add);
            }
          }
        });
    return locations;
  }

  /** Deletes the summaries of segments that end by {@code sequence}. */
  public void deleteUpTo(long sequence) throws IOException {
    environment.runInParallel(
        listSegments(environment.store()).stream()
            .filter(segment -> segment.lastSequence() <= sequence)
            .toList(),
        segment -> environment.store().delete(segment.getObjectName()));
  }

  /** Returns the last sequence of each stored summary, by the name of its object. */
  static Map<String, Long> listLastSequences(ObjectStore store) throws IOException {
    return listSegments(store).stream()
        .collect(Collectors.toMap(Segment::getObjectName, Segment::lastSequence, Math::max));
  }

  private static List<Segment> listSegments(ObjectStore store) throws IOException {
    return store.list(PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new Segment(
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(2)),
                    Long.parseLong(name.group(3))))
        .toList();
  }

  /** Returns false if the summary is deleted, damaged or incomplete. */
  private boolean tryVisitStored(Segment segment, Consumer<LogSummary> visitor) throws IOException {
    LogSummary summary =
        MaintenanceObjects.findIntact(
            environment.store(),
            segment.getObjectName(),
            Envelope.LOG_SUMMARY,
            LogSummary.parser());
    if (summary == null || !summary.getCoversAdoptions()) {
      return false;
    }
    visitor.accept(summary);
    return true;
  }

  private void writeSummary(long first, long last, LogSummary summary) throws IOException {
    long minStartSequence =
        summary.getObjectsList().stream()
            .map(object -> Objects.requireNonNull(ObjectNames.parse(object.getName())))
            .mapToLong(ObjectNames.ParsedName::startSequence)
            .reduce(last, Math::min);
    environment
        .store()
        .put(
            new Segment(first, last, minStartSequence).getObjectName(),
            List.of(ByteBuffer.wrap(Envelope.LOG_SUMMARY.wrap(summary))));
  }

  private LogSummary summarizeEntries(long first, long last) {
    LogSummary[] parts = new LogSummary[Math.toIntExact(last - first + 1)];
    environment.runInParallel(
        IntStream.range(0, parts.length).boxed().toList(),
        index -> parts[index] = summarizeEntry(log.readChanges(first + index)));
    LogSummary.Builder summary = LogSummary.newBuilder().setCoversAdoptions(true);
    for (LogSummary part : parts) {
      summary.mergeFrom(part);
    }
    return summary.build();
  }

  private static LogSummary summarizeEntry(LoggedChanges entry) {
    LogSummary.Builder summary = LogSummary.newBuilder();
    Set<String> names = new LinkedHashSet<>(entry.manifestNames());
    for (Change change : entry.changes()) {
      if (change instanceof Change.Reserve) {
        summary.addReservationSequences(entry.sequence());
        continue;
      }
      ObjectReferences.visitChange(change, names::add);
      if (change instanceof Change.WriteRows write) {
        addFiles(summary, entry.sequence(), write.tableId(), write.addedFiles());
      } else if (change instanceof Change.Rewrite rewrite) {
        addFiles(summary, entry.sequence(), rewrite.tableId(), rewrite.outputs());
      } else if (change instanceof Change.RecordVerification verification) {
        addFiles(summary, entry.sequence(), verification.tableId(), verification.files());
      } else if (change instanceof Change.AddResidualCopies added) {
        addAdoption(summary, entry.sequence(), added.tableId());
      } else if (change instanceof Change.RemoveResidualCopies removed) {
        addAdoption(summary, entry.sequence(), removed.tableId());
      }
    }
    for (String name : names) {
      if (ObjectNames.parse(name) != null) {
        summary.addObjectsBuilder().setName(name).setSequence(entry.sequence());
      }
    }
    return summary.build();
  }

  private static void addFiles(
      LogSummary.Builder summary, long sequence, long tableId, List<DataFile> files) {
    if (!files.isEmpty()) {
      summary
          .addAddedFilesBuilder()
          .setSequence(sequence)
          .setTableId(tableId)
          .addAllFileIds(files.stream().map(DataFile::id).toList());
    }
    if (files.stream().anyMatch(file -> file.adoption() != null)) {
      addAdoption(summary, sequence, tableId);
    }
  }

  private static void addAdoption(LogSummary.Builder summary, long sequence, long tableId) {
    summary.addAdoptionsBuilder().setSequence(sequence).setTableId(tableId);
  }
}
