package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import java.util.List;

/**
 * The scan of the table that an UPDATE, DELETE or MERGE changes.
 *
 * @param row one variable for each field of the table
 */
record TargetScan(
    PlanNode.Scan scan, List<Expression> row, Variable fileId, Variable position, Variable rowId) {
  static TargetScan create(TableDefinition table, BindState state) {
    PlanNode.Scan scan =
        RelationBinder.createScan(
            table,
            PlanNode.Scan.CURRENT_VERSION,
            List.of(Field.FILE_ID, Field.POSITION, Field.ROW_ID),
            state);
    int fieldCount = table.fields().size();
    List<Variable> outputs = scan.outputs();
    state.getAccess().guardColumns(table, outputs);
    return new TargetScan(
        scan,
        List.copyOf(outputs.subList(0, fieldCount)),
        outputs.get(fieldCount),
        outputs.get(fieldCount + 1),
        outputs.get(fieldCount + 2));
  }

  /**
   * Returns the rows that the statement may see, once its text has been bound.
   *
   * @param commands those whose policies omit a row, besides SELECT if the statement reads columns
   */
  PlanNode selectRows(List<Privilege> commands, BindState state) {
    RowPolicies policies = state.getAccess().findTargetPolicies();
    return policies == null
        ? scan
        : policies.filterRows(
            scan,
            row,
            state.getAccess().readsTarget()
                ? Lists.concatenate(commands, List.of(Privilege.SELECT))
                : commands,
            /* isTarget= */ true);
  }
}
