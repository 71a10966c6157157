package io.wharf.exec.sort;

import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;

/** One component of an ordering, by the column's index in a batch. */
public record SortColumn(int index, Type type, boolean descending, boolean nullsFirst) {
  /** Returns PostgreSQL's default order: ascending with NULLs last. */
  public static SortColumn ascending(int index, Type type) {
    return new SortColumn(index, type, false, false);
  }

  /** Resolves {@code keys} against the {@code columns} of a batch. */
  public static List<SortColumn> resolve(List<SortKey> keys, List<Variable> columns) {
    List<SortColumn> resolved = new ArrayList<>();
    for (SortKey key : keys) {
      Variable variable = key.variable();
      resolved.add(
          new SortColumn(
              columns.indexOf(variable), variable.type(), key.descending(), key.nullsFirst()));
    }
    return resolved;
  }
}
