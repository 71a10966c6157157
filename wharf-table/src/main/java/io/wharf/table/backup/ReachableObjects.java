package io.wharf.table.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.BytesValue;
import io.wharf.schema.NameMapping;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.index.KeyIndex;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.storage.index.SpanningIndexReader;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.table.ObjectReferences;
import io.wharf.table.PositionMap;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.gc.RetainedObjects;
import io.wharf.table.idempotency.KeyPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A set of objects, each with what the log records about its content. */
final class ReachableObjects implements ObjectReferences.Visitor {
  private static final int ROWS_PER_READ = 8192;

  /** Throws if the content is corrupt. */
  private interface Check {
    void run(RangeReader content) throws IOException;
  }

  private final Map<String, List<Check>> checksByName = new LinkedHashMap<>();
  private final Map<String, DataFile> dataFilesByName = new HashMap<>();

  static ReachableObjects of(Snapshot snapshot) {
    ReachableObjects objects = new ReachableObjects();
    RetainedObjects.visitCurrent(snapshot, objects);
    return objects;
  }

  @Override
  public void accept(String name) {
    ObjectNames.ParsedName parsed = ObjectNames.parse(name);
    ObjectNames.Kind kind = parsed == null ? null : parsed.kind();
    if (checksByName.putIfAbsent(name, new ArrayList<>()) != null) {
      return;
    }
    if (kind == ObjectNames.Kind.MAP) {
      addCheck(name, content -> PositionMap.deserialize(name, readAll(content)));
    } else if (kind == ObjectNames.Kind.IDEMPOTENCY) {
      addCheck(name, content -> KeyPart.decodeKeys(name, readAll(content)));
    } else if (kind == ObjectNames.Kind.KEYS) {
      addCheck(name, content -> checkKeySet(name, readAll(content)));
    }
  }

  @Override
  public void acceptFile(DataFile file) {
    // The checksum of its log entry or checkpoint covers an inline file.
    if (file.inlineContent() != null
        || dataFilesByName.putIfAbsent(file.objectName(), file) != null) {
      return;
    }
    addCheck(file.objectName(), content -> checkDataFile(file, content));
    for (int fieldId : file.indexedFieldIds()) {
      addCheck(
          ObjectNames.getIndexName(file.objectName()),
          content -> new KeyIndex(content, file, fieldId).verifyBuckets());
    }
  }

  @Override
  public void acceptIndex(SpanningIndex index) {
    IntStream.range(0, index.parts().size())
        .forEach(
            partIndex ->
                addCheck(
                    index.parts().get(partIndex).objectName(),
                    content -> checkIndexPart(index, partIndex, content)));
  }

  @Override
  public void acceptVector(DeletionVectorReference vector) {
    addCheck(
        vector.objectName(),
        content -> {
          byte[] blob = new byte[vector.length()];
          content.read(vector.offset(), blob.length, blob);
          PuffinFiles.decode(blob, vector);
        });
  }

  Set<String> getNames() {
    return checksByName.keySet();
  }

  /** Returns null if the object is not a data file. */
  @Nullable DataFile findDataFile(String name) {
    return dataFilesByName.get(name);
  }

  /** Throws unless every checksum of {@code content} holds, and it is what the log describes. */
  void check(String name, RangeReader content) throws IOException {
    for (Check check : requireNonNull(checksByName.get(name))) {
      check.run(content);
    }
  }

  private void addCheck(String name, Check check) {
    checksByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(check);
  }

  private static byte[] readAll(RangeReader content) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(content.getSize())];
    content.read(0, bytes.length, bytes);
    return bytes;
  }

  /** The checksums of an object of chunks are in another key set, and only scans compare them. */
  private static void checkKeySet(String name, byte[] bytes) {
    if (Envelope.KEY_SET.hasMagic(bytes)) {
      Envelope.KEY_SET.unwrap(name, bytes, BytesValue.parser());
    }
  }

  private static void checkIndexPart(SpanningIndex index, int partIndex, RangeReader content)
      throws IOException {
    ObjectStore loaded = new MemoryObjectStore();
    loaded.putIfAbsent(index.parts().get(partIndex).objectName(), readAll(content));
    new SpanningIndexReader(loaded, index)
        .readEntries(
            index.getFirstHash(partIndex), index.getFirstHash(partIndex + 1), (_, _) -> {});
  }

  private static void checkDataFile(DataFile file, RangeReader content) {
    ParquetFooter footer = file.readFooter(content);
    Adoption adoption = file.adoption();
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : footer.getRowGroups()) {
      for (int index = 0; index < footer.getColumns().size(); index++) {
        if (adoption == null || adoption.fieldIds().get(index) != NameMapping.NO_FIELD) {
          ColumnChunk chunk = group.getChunk(footer.getColumns().get(index));
          chunk.getPageIndex(content);
          reader.open(content, chunk);
          for (int row = 0; row < group.getRowCount(); row += ROWS_PER_READ) {
            reader.readRange(row, Math.min(ROWS_PER_READ, group.getRowCount() - row));
          }
        }
      }
    }
  }
}
