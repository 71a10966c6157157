package io.wharf.sql.binder;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import java.util.List;

/**
 * A query before its final projection. A column may still be an unknown literal or parameter, whose
 * type a set operation or an INSERT decides.
 *
 * @param columns expressions over the outputs of {@code plan}
 */
record BoundQuery(PlanNode plan, List<NamedValue> columns) {
  /** Returns the query whose plan outputs exactly its columns. */
  BoundQuery project(BindState state) {
    Projection projection = new Projection(plan, state);
    List<NamedValue> outputs =
        Lists.mapAll(
            columns,
            column ->
                new NamedValue(column.name(), projection.append(column.name(), column.value())));
    return new BoundQuery(projection.build(), outputs);
  }
}
