package io.wharf.exec.scan;

import io.wharf.schema.Field;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.PhysicalType;
import io.wharf.type.TypeKind;
import io.wharf.vector.DecimalWidths;
import java.util.List;
import java.util.Map;

/** The index keys of all values that a field has in the output rows of a scan. */
public record IndexProbe(Field field, long[] keys) {
  /** Adds to {@code keys} those that the same values had before a decimal was widened. */
  static IndexProbe of(Field field, long[] keys) {
    boolean isWideDecimal =
        field.type().kind() == TypeKind.DECIMAL
            && field.type().getPhysicalType() == PhysicalType.INT128;
    return new IndexProbe(field, isWideDecimal ? DecimalWidths.addNarrowKeys(keys) : keys);
  }

  public int fieldId() {
    return field.id();
  }

  /** Returns the probes that {@code scan} allows with {@code keySets}, fewest keys first. */
  public static List<IndexProbe> listProbes(PlanNode.Scan scan, Map<Integer, KeySet> keySets) {
    return new ScanFilter(scan, keySets).getIndexProbes();
  }
}
