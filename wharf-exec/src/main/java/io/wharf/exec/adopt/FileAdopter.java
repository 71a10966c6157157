package io.wharf.exec.adopt;

import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.schema.DigestIds;
import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.schema.NameMapping;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.parquet.ChunkVerifier.BatchCheck;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Describes one batch of other writers' files as data files of a table. */
public final class FileAdopter {
  private static final int CONCURRENT_FILE_COUNT = 16;

  /** A file of at most this size is fetched with one request. */
  private static final int MAX_LOADED_FILE_BYTES = 512 << 10;

  @SuppressWarnings("ArrayRecordComponent")
  private record AdoptedFile(
      DataFile file, UUID rowDigest, long[] smallestHashes, RoaringBitmap deletedPositions) {}

  private final TableDefinition table;
  private final ExternalFiles externalFiles;
  private final ColumnMatcher matcher;
  private final DigestIds digestIds;
  private final DeleteResolver deleteResolver;

  private final ContentVerifier verifier;

  /** {@code executor} runs the decoding of the files. */
  public FileAdopter(
      TableDefinition table, ExternalFiles externalFiles, Executor executor, TaskContext task) {
    this.verifier = new ContentVerifier(executor, task);
    this.table = table;
    this.externalFiles = externalFiles;
    this.matcher = new ColumnMatcher(table);
    this.digestIds = new DigestIds(table);
    this.deleteResolver = new DeleteResolver(externalFiles, task);
  }

  /** Adopts the files that have rows, and writes their deleted positions to {@code store}. */
  public AdoptionResult adoptFiles(
      List<SourceFile> sources, ObjectStore store, long startSequence) {
    List<AdoptedFile> adopted;
    try (deleteResolver) {
      adopted =
          sources.stream()
              .gather(Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, this::adoptFile))
              .flatMap(Optional::stream)
              .toList();
    }
    return AdoptionResult.of(
        adopted.stream().map(AdoptedFile::file).toList(),
        adopted.stream()
            .collect(Collectors.toMap(file -> file.file().id(), AdoptedFile::rowDigest)),
        adopted.stream()
            .collect(Collectors.toMap(file -> file.file().id(), AdoptedFile::smallestHashes)),
        storePositionDeletes(adopted, store, startSequence),
        matcher.getAddedNames());
  }

  private Map<Long, DeletionVector> storePositionDeletes(
      List<AdoptedFile> adopted, ObjectStore store, long startSequence) {
    List<AdoptedFile> marked =
        adopted.stream().filter(file -> !file.deletedPositions().isEmpty()).toList();
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    if (marked.isEmpty()) {
      return positionDeletes;
    }
    try {
      List<DeletionVectorReference> vectors =
          PuffinFiles.write(
              store,
              ObjectNames.create(table.id(), startSequence, ObjectNames.Kind.PUFFIN),
              marked.stream()
                  .map(
                      file ->
                          new PuffinFiles.Entry(file.file().objectName(), file.deletedPositions()))
                  .toList());
      for (int i = 0; i < marked.size(); i++) {
        positionDeletes.put(marked.get(i).file().id(), DeletionVector.of(vectors.get(i)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return positionDeletes;
  }

  /** An invalid value in a column that the table never had only keeps it out of the digest. */
  private Optional<AdoptedFile> adoptFile(SourceFile source) {
    try {
      return adoptFile(source, /* hashesInheritedColumns= */ true);
    } catch (WharfException e) {
      if (!e.getSqlState().isDataException() || digestIds.getInheritedNames().isEmpty()) {
        throw e;
      }
      return adoptFile(source, /* hashesInheritedColumns= */ false);
    }
  }

  private Optional<AdoptedFile> adoptFile(SourceFile source, boolean hashesInheritedColumns) {
    try {
      RangeReader input = openFile(source.file());
      ParquetFooter footer = ParquetFooter.read(input);
      if (footer.getRowCount() == 0) {
        return Optional.empty();
      }
      SourceFile.IcebergEntry entry = source.entry();
      List<Integer> fieldIds =
          entry == null
              ? matcher.matchByName(footer, source)
              : matcher.matchByFieldId(
                  footer, source.partitionFieldIds(), entry.remappedFieldIds());
      FooterChecker checker = new FooterChecker(table, source, footer, fieldIds);
      List<ParquetColumn> columns = new ArrayList<>(checker.listAdoptedColumns());
      if (entry == null) {
        columns.addAll(listDroppedColumns(footer, fieldIds, hashesInheritedColumns));
      }
      Map<ParquetColumn, BatchCheck> checks =
          entry == null
              ? new HashMap<>()
              : PartitionCheck.createChecks(
                  table,
                  new DataFile.PartitionKey(entry.partitionSpecId(), entry.partitionValues()),
                  footer,
                  fieldIds);
      RowDigest digest =
          new RowDigest(footer.getRowGroups().stream().mapToLong(RowGroup::getRowCount).toArray());
      for (ParquetColumn column : columns) {
        int fieldId = fieldIds.get(footer.getColumns().indexOf(column));
        checks.merge(
            column,
            digest.createColumnConsumer(
                digestIds.getDigestId(column.getName(), fieldId), column.getType()),
            PartitionCheck::combineChecks);
      }
      DataFile file = checker.createDataFile();
      requireNonNull(file.adoption())
          .constants()
          .forEach(
              (fieldId, value) -> {
                Field field = table.getField(fieldId);
                digest.addConstant(
                    digestIds.getDigestId(field.name(), fieldId), field.type(), value);
              });
      verifier.verifyColumns(input, footer, columns, checks);
      return Optional.of(
          new AdoptedFile(
              file,
              digest.computeDigest(),
              digest.computeSmallestHashes(),
              entry == null
                  ? new RoaringBitmap()
                  : deleteResolver.findDeletedPositions(
                      entry, input, footer, fieldIds, source.constants())));
    } catch (IOException | RuntimeException e) {
      WharfException failure = WharfException.from(e);
      throw new WharfException(
          failure.getSqlState(),
          "cannot adopt file \"%s\": %s".formatted(source.file().location(), failure.getMessage()),
          e);
    }
  }

  /**
   * They are read too, because the cache decodes them, and DROP COLUMN must not change a digest.
   */
  private List<ParquetColumn> listDroppedColumns(
      ParquetFooter footer, List<Integer> fieldIds, boolean includesInherited) {
    return IntStream.range(0, fieldIds.size())
        .filter(
            index ->
                fieldIds.get(index) == NameMapping.NO_FIELD
                    ? includesInherited
                        && isInheritedDroppedColumn(footer.getColumns().get(index).getName())
                    : !table.hasField(fieldIds.get(index)))
        .mapToObj(footer.getColumns()::get)
        .filter(ParquetColumn::isSupported)
        .toList();
  }

  /** A column of the table also has no field in a file if a directory overrides it. */
  private boolean isInheritedDroppedColumn(String name) {
    return digestIds.getInheritedNames().contains(name)
        && new FieldNames(table).findField(name) == null;
  }

  private RangeReader openFile(ExternalFiles.ExternalFile file) throws IOException {
    RangeReader input = externalFiles.open(file);
    if (file.size() > MAX_LOADED_FILE_BYTES) {
      return input;
    }
    byte[] content = new byte[(int) file.size()];
    input.read(0, content.length, content);
    return RangeReader.of(input.getName(), content);
  }
}
