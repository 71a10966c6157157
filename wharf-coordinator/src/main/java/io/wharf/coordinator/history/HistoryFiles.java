package io.wharf.coordinator.history;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.system.ValueRows;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.Ranges;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.InlineContent;
import io.wharf.storage.parquet.ParquetWriter;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Encodes rows of the {@link HistoryTables} as data files, on the calling thread. */
final class HistoryFiles {
  private HistoryFiles() {}

  /** Returns an inline file for each day of {@code rows}, so it makes no store request. */
  static List<DataFile> encodeRows(
      TableDefinition table, List<List<Value>> rows, long startSequence) {
    PartitionField partition = table.partitioning().getFirst();
    List<Type> types = Lists.mapAll(table.fields(), Field::type);
    List<DataFile> files = new ArrayList<>();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row ->
                    partition.applyTransform(Type.TIMESTAMPTZ, row.get(HistoryTables.TIME_INDEX))))
        .forEach(
            (day, dayRows) -> {
              ParquetWriter writer = new ParquetWriter(table.fields());
              ValueRows.toBatches(types, dayRows).forEach(writer::append);
              ParquetWriter.WrittenFile written = writer.finish();
              files.add(
                  new DataFile(
                      DataFile.createId(),
                      ObjectNames.create(table.id(), startSequence, ObjectNames.Kind.PARQUET),
                      written.rowCount(),
                      written.byteSize(),
                      table.partitionSpecs().currentId(),
                      List.of(day),
                      written.statistics(),
                      List.of(),
                      null,
                      new InlineContent(Ranges.concatenate(written.parts())),
                      List.of()));
            });
    return files;
  }

  /** Stores the inline {@code file} as an object, and returns its new descriptor. */
  static DataFile storeFile(DataFile file, ObjectStore store) {
    try {
      store.put(
          file.objectName(),
          List.of(ByteBuffer.wrap(requireNonNull(file.inlineContent()).bytes())));
    } catch (IOException e) {
      throw WharfException.from(e);
    }
    return new DataFile(
        file.id(),
        file.objectName(),
        file.rowCount(),
        file.byteSize(),
        file.partitionSpecId(),
        file.partitionValues(),
        file.statistics(),
        file.indexedFieldIds(),
        null,
        null,
        file.sortFieldIds());
  }
}
