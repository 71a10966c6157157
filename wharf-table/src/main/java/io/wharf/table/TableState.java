package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table in one snapshot. Immutable. Invariant: every file has at least one live row. */
public final class TableState {
  private static final Duration PURGE_LEAD = Duration.ofHours(6);

  /** A file whose deletion vector has more stored vectors than this should be folded. */
  public static final int MAX_STORED_VECTORS = 4;

  /** A file whose deletion vector has more inline positions than this should be folded. */
  public static final int MAX_INLINE_POSITIONS = 4096;

  /** The inline positions of a table may take this much heap, and more for each file. */
  private static final long INLINE_BYTES_PER_TABLE = 8 << 20;

  private static final long INLINE_BYTES_PER_FILE = 128;

  /** Bounds the log entries of one round of folds, which repeat the positions that they replace. */
  private static final long MAX_FOLDED_BYTES = 8 << 20;

  private static final int MAX_FOLDED_FILES = 8192;

  final TableDefinition definition;
  final FileIndex files;
  final long nextRowId;

  /** By field id. Bounds only widen, until the table is empty. */
  final Map<Integer, ColumnStatistics> columnStatistics;

  TableState(
      TableDefinition definition,
      FileIndex files,
      long nextRowId,
      Map<Integer, ColumnStatistics> columnStatistics) {
    this.definition = definition;
    this.files = files;
    this.nextRowId = nextRowId;
    this.columnStatistics = columnStatistics;
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  TableState withDefinition(TableDefinition next) {
    Map<Integer, ColumnStatistics> statistics = new HashMap<>(columnStatistics);
    for (Field field : next.fields()) {
      statistics.computeIfPresent(
          field.id(), (_, column) -> column.convertTo(field.type().getPhysicalType()));
    }
    return new TableState(next, files, nextRowId, statistics);
  }

  public int getFileCount() {
    return files.getFileCount();
  }

  /** Returns the estimated heap bytes of the live files' descriptors. */
  public long getDescriptorBytes() {
    return files.getDescriptorBytes();
  }

  public long getLiveRowCount() {
    return files.getLiveRowCount();
  }

  /** Returns the total size of the live files that the log holds. */
  public long getInlineBytes() {
    return files.inlineBytes;
  }

  /** Returns a row id above that of every row that the table has had. */
  public long getNextRowId() {
    return nextRowId;
  }

  public List<FileVersion> getFiles() {
    return files.prune(List.of());
  }

  /**
   * Returns the files whose statistics overlap all of {@code domains}, which is keyed by field id.
   * The elements are those that the index holds, so the cost is one reference for each.
   */
  public List<FileVersion> prune(Map<Integer, Domain> domains) {
    return files.prune(listFilters(domains));
  }

  private List<KeyRanges> listFilters(Map<Integer, Domain> domains) {
    return KeyRanges.listFilters(domains, definition.partitionSpecs());
  }

  /** Returns the live rows of the files that {@link #prune} keeps. */
  public long countLiveRows(Map<Integer, Domain> domains) {
    return domains.isEmpty() ? getLiveRowCount() : files.countLiveRows(listFilters(domains));
  }

  /** Like {@link #countLiveRows}, for the files that have no bucket of {@code bucketing}. */
  public long countUnbucketedRows(Map<Integer, Domain> domains, Bucketing bucketing) {
    return files.countLiveRows(listUnbucketedFilters(domains, bucketing));
  }

  /** Like {@link #prune}, for the files that have no bucket of {@code bucketing}. */
  public List<FileVersion> listUnbucketedFiles(Map<Integer, Domain> domains, Bucketing bucketing) {
    return files.prune(listUnbucketedFilters(domains, bucketing));
  }

  private List<KeyRanges> listUnbucketedFilters(Map<Integer, Domain> domains, Bucketing bucketing) {
    List<KeyRanges> filters = new ArrayList<>(listFilters(domains));
    bucketing
        .valueIndexes()
        .forEach((specId, index) -> filters.add(KeyRanges.excludeSpec(specId, index)));
    return filters;
  }

  /** Returns null if the file is not live. */
  public @Nullable FileVersion findFile(long fileId) {
    return files.findFile(fileId);
  }

  /**
   * Returns an estimate for the optimizer, or null if there is none. It may include deleted rows,
   * and ignores files that have no statistics for the column.
   */
  public @Nullable ColumnStatistics findColumnStatistics(int fieldId) {
    return columnStatistics.get(fieldId);
  }

  /** Returns a table of only {@code selected}, for reading. Each must have a live row. */
  public TableState selectFiles(List<FileVersion> selected) {
    TableEditor editor =
        new TableEditor(new TableState(definition, FileIndex.EMPTY, nextRowId, Map.of()), 0, 0);
    selected.forEach(file -> editor.restoreFile(file, 0));
    return editor.build();
  }

  /**
   * Returns a table of all rows of {@code dataFiles}, for reading. Only updated rows have a row id.
   */
  public TableState selectDataFiles(List<DataFile> dataFiles) {
    return selectFiles(
        dataFiles.stream()
            .filter(file -> file.rowCount() > 0)
            .map(
                file ->
                    new FileVersion(
                        file,
                        FileVersion.UNASSIGNED,
                        FileVersion.UNASSIGNED,
                        DeletionVector.EMPTY,
                        false))
            .toList());
  }

  /**
   * Returns whether a file may violate NOT NULL or its partition, because it was adopted with
   * unchecked statistics or compacted from such a file.
   */
  public boolean hasUntrustedFiles() {
    return files.untrustedSlots.getSize() > 0;
  }

  public List<FileVersion> listUntrustedFiles() {
    List<FileVersion> untrusted = new ArrayList<>();
    files.untrustedSlots.forEach((fileId, _) -> untrusted.add(requireNonNull(findFile(fileId))));
    return untrusted;
  }

  public Collection<SpanningIndex> getSpanningIndexes() {
    return files.spanningIndexes.values();
  }

  /**
   * Returns by index id how many of the files that {@link #prune} keeps each spanning index covers.
   * An index that covers none is absent.
   */
  public Map<Long, Integer> countCoveredFiles(Map<Integer, Domain> domains) {
    return files.countCoveredFiles(listFilters(domains));
  }

  /**
   * Like {@link #prune}, but of the files that the spanning indexes {@code probedIndexIds} cover it
   * keeps only {@code candidateFileIds}, and the untrusted ones, whose entries may derive from
   * wrong statistics.
   */
  public List<FileVersion> pruneByIndexes(
      Map<Integer, Domain> domains, Set<Long> probedIndexIds, Collection<Long> candidateFileIds) {
    Collection<Long> keptFileIds =
        hasUntrustedFiles()
            ? Stream.concat(
                    candidateFileIds.stream(),
                    listUntrustedFiles().stream().map(version -> version.file().id()))
                .toList()
            : candidateFileIds;
    return files.pruneByIndexes(listFilters(domains), probedIndexIds, keptFileIds);
  }

  /** Returns the files that no spanning index covers. */
  public List<FileVersion> listUncoveredFiles() {
    return files.pruneByIndexes(List.of(), files.spanningIndexes.keySet(), List.of());
  }

  TableState replaceIndexes(Change.ReplaceIndexes change) {
    FileIndex.Editor editor = new FileIndex.Editor(files);
    SpanningIndex added = change.added();
    return change.removedIds().stream().allMatch(editor::removeSpanningIndex)
            && (added == null || editor.addSpanningIndex(added))
        ? new TableState(definition, editor.build(), nextRowId, columnStatistics)
        : this;
  }

  /**
   * Returns this table without what may derive from rows that were erased by {@code sequence}, and
   * whose files are gone: the overall bounds of removed files, the distinct sketches, and the
   * spanning indexes that read one of them before {@code sequence}.
   */
  TableState forgetErasedRows(long sequence) {
    return rebuildIndex(sequence, LongUnaryOperator.identity());
  }

  /** Returns this table with {@code mapper} applied to the time of each file's first deletion. */
  TableState mapDeleteTimes(LongUnaryOperator mapper) {
    return getFiles().stream()
            .filter(file -> file.deleted().cardinality() > 0)
            .mapToLong(file -> files.getFirstDeleteMillis(file.file().id()))
            .anyMatch(millis -> mapper.applyAsLong(millis) != millis)
        ? rebuildIndex(0, mapper)
        : this;
  }

  private TableState rebuildIndex(long sequence, LongUnaryOperator deleteTimeMapper) {
    TableEditor editor =
        new TableEditor(new TableState(definition, FileIndex.EMPTY, nextRowId, Map.of()), 0, 0);

    getFiles()
        .forEach(
            file ->
                editor.restoreFile(
                    file,
                    deleteTimeMapper.applyAsLong(files.getFirstDeleteMillis(file.file().id()))));
    for (SpanningIndex index : getSpanningIndexes()) {
      if (index.readSequence() >= sequence
          || Arrays.stream(index.fileIds()).allMatch(fileId -> findFile(fileId) != null)) {
        editor.restoreSpanningIndex(index);
      }
    }
    return editor.build();
  }

  /**
   * Returns the files that may hold a row that was erased by {@code sequence}. A file that a later
   * statement wrote has none, and neither has a file without deleted rows.
   */
  public List<FileVersion> listFilesWithErasedRows(long sequence) {
    return getFiles().stream()
        .filter(
            file -> {
              ObjectNames.ParsedName name = ObjectNames.parse(file.file().objectName());
              return file.deleted().cardinality() > 0
                  && (name == null
                      ? file.dataSequence() <= sequence
                      : name.startSequence() < sequence);
            })
        .toList();
  }

  /**
   * Returns the next files to fold: those that exceed {@link #MAX_STORED_VECTORS} or {@link
   * #MAX_INLINE_POSITIONS}, and those with the largest inline sets if the table's inline positions
   * exceed their byte limit. The latter free a quarter of the limit, so that folds come in batches.
   */
  public List<FileVersion> listFilesToFold() {
    record Candidate(FileVersion file, long inlineBytes) {}

    List<FileVersion> selected = new ArrayList<>();
    List<Candidate> candidates = new ArrayList<>();
    long totalBytes = 0;
    for (FileVersion file : getFiles()) {
      DeletionVector deleted = file.deleted();
      if (deleted.storedVectors().size() > MAX_STORED_VECTORS
          || deleted.getInlineCardinality() > MAX_INLINE_POSITIONS) {
        selected.add(file);
        continue;
      }
      long inlineBytes = deleted.estimateInlineBytes();
      totalBytes += inlineBytes;
      if (inlineBytes > INLINE_BYTES_PER_FILE) {
        candidates.add(new Candidate(file, inlineBytes));
      }
    }
    long limitBytes = INLINE_BYTES_PER_TABLE + INLINE_BYTES_PER_FILE * getFileCount();
    if (totalBytes > limitBytes) {
      candidates.sort(Comparator.comparingLong(Candidate::inlineBytes).reversed());
      long bytesToFree = Math.min(MAX_FOLDED_BYTES, totalBytes - limitBytes * 3 / 4);
      for (int i = 0; i < Math.min(MAX_FOLDED_FILES, candidates.size()) && bytesToFree > 0; i++) {
        selected.add(candidates.get(i).file());
        bytesToFree -= candidates.get(i).inlineBytes();
      }
    }
    return selected;
  }

  /** Returns the files that must be rewritten now to lose their deleted rows by the deadline. */
  public List<FileVersion> listFilesToPurge(long nowMillis) {
    long limitMillis =
        nowMillis
            + PURGE_LEAD.toMillis()
            - Duration.ofDays(definition.getProperty(TableProperty.PURGE_DEADLINE_DAYS)).toMillis();
    return getFiles().stream()
        .filter(
            file ->
                file.deleted().cardinality() > 0
                    && files.getFirstDeleteMillis(file.file().id()) <= limitMillis)
        .toList();
  }
}
