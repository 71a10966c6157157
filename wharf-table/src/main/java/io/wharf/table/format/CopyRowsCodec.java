package io.wharf.table.format;

import io.wharf.table.model.Change;
import io.wharf.table.model.ColumnCopy;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The stored form of {@link Change.CopyRows} and of its columns. */
public final class CopyRowsCodec {
  private CopyRowsCodec() {}

  static Stored.Change.CopyRows.Builder encode(Change.CopyRows change) {
    Stored.Change.CopyRows.Builder stored =
        Stored.Change.CopyRows.newBuilder()
            .setTableId(change.tableId())
            .addAllSourceIds(change.sourceIds())
            .setIsExhaustive(change.isExhaustive());
    new TreeMap<>(change.columnsBySourceId())
        .forEach(
            (sourceId, copies) ->
                stored
                    .addColumnsBuilder()
                    .setSourceId(sourceId)
                    .addAllCopies(copies.stream().map(copy -> encodeColumn(copy, 0)).toList()));
    return stored;
  }

  static Change.CopyRows decode(Stored.Change.CopyRows stored) {
    return new Change.CopyRows(
        stored.getTableId(),
        List.copyOf(stored.getSourceIdsList()),
        stored.getIsExhaustive(),
        stored.getColumnsList().stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    Stored.Change.CopyRows.Columns::getSourceId,
                    columns ->
                        columns.getCopiesList().stream()
                            .map(CopyRowsCodec::decodeColumn)
                            .toList())));
  }

  public static Stored.ColumnCopy encodeColumn(ColumnCopy copy, long sequence) {
    return Stored.ColumnCopy.newBuilder()
        .setSourceColumn(copy.sourceColumn())
        .setTargetColumn(copy.targetColumn())
        .setIsComputed(copy.isComputed())
        .setIsDirect(copy.isDirect())
        .setSequence(sequence)
        .build();
  }

  public static ColumnCopy decodeColumn(Stored.ColumnCopy stored) {
    return new ColumnCopy(
        stored.getSourceColumn(),
        stored.getTargetColumn(),
        stored.getIsComputed(),
        stored.getIsDirect());
  }
}
