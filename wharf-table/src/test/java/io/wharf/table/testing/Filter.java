package io.wharf.table.testing;

import io.wharf.statistics.Domain;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** {@code field BETWEEN low AND high}. */
public record Filter(int fieldId, long low, long high) {
  public static Filter ofIds(long low, long high) {
    return new Filter(Row.ID_FIELD, low, high);
  }

  public static Filter ofId(long id) {
    return ofIds(id, id);
  }

  public static Filter decode(byte[] predicate) {
    ByteBuffer buffer = ByteBuffer.wrap(predicate);
    return new Filter(buffer.getInt(), buffer.getLong(), buffer.getLong());
  }

  public boolean matches(Row row) {
    return row.getField(fieldId) >= low && row.getField(fieldId) <= high;
  }

  public Map<Integer, Domain> toDomains() {
    return Map.of(
        fieldId,
        new Domain(
            Type.BIGINT, List.of(Domain.Range.between(Value.of(low), Value.of(high))), false));
  }

  public ScanRead toRead(long tableId, boolean covered, Map<Long, DeletionVector> unchanged) {
    byte[] predicate = ByteBuffer.allocate(20).putInt(fieldId).putLong(low).putLong(high).array();
    return new ScanRead(tableId, 1, toDomains(), predicate, List.of(), covered, unchanged, null);
  }
}
