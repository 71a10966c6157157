package io.wharf.table.format;

import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.model.Change;
import java.util.Arrays;
import java.util.List;

/** The stored form of the descriptors of spanning indexes. */
public final class SpanningIndexCodec {
  private SpanningIndexCodec() {}

  public static Stored.SpanningIndex encodeIndex(SpanningIndex index) {
    Stored.SpanningIndex.Builder stored =
        Stored.SpanningIndex.newBuilder()
            .setId(index.id())
            .addAllFieldIds(index.fieldIds())
            .setReadSequence(index.readSequence())
            .setCreatedMillis(index.createdMillis())
            .setBucketBits(index.bucketBits());
    Arrays.stream(index.fileIds()).forEach(stored::addFileIds);
    for (SpanningIndex.Part part : index.parts()) {
      stored
          .addPartsBuilder()
          .setObjectName(part.objectName())
          .setByteSize(part.byteSize())
          .setEntryCount(part.entryCount());
    }
    return stored.build();
  }

  public static SpanningIndex decodeIndex(Stored.SpanningIndex stored) {
    return new SpanningIndex(
        stored.getId(),
        List.copyOf(stored.getFieldIdsList()),
        stored.getFileIdsList().stream().mapToLong(Long::longValue).toArray(),
        stored.getReadSequence(),
        stored.getCreatedMillis(),
        SpanningIndex.countBits(stored.getPartsCount()),
        stored.getBucketBits(),
        stored.getPartsList().stream()
            .map(
                part ->
                    new SpanningIndex.Part(
                        part.getObjectName(), part.getByteSize(), part.getEntryCount()))
            .toList());
  }

  static Stored.Change.ReplaceIndexes encodeChange(Change.ReplaceIndexes change) {
    Stored.Change.ReplaceIndexes.Builder stored =
        Stored.Change.ReplaceIndexes.newBuilder()
            .setTableId(change.tableId())
            .addAllRemovedIds(change.removedIds());
    if (change.added() != null) {
      stored.setAdded(encodeIndex(change.added()));
    }
    return stored.build();
  }

  static Change.ReplaceIndexes decodeChange(Stored.Change.ReplaceIndexes stored) {
    return new Change.ReplaceIndexes(
        stored.getTableId(),
        List.copyOf(stored.getRemovedIdsList()),
        stored.hasAdded() ? decodeIndex(stored.getAdded()) : null);
  }
}
