package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Binds {@code system.query_history} and {@code system.audit_log}: the rows that the user may see.
 */
public final class HistoryViews {
  private static final int ESTIMATED_ROW_COUNT = 100_000;
  private static final ResultColumn SEQUENCE = new ResultColumn("sequence", Type.BIGINT);

  private static final Map<Catalog.External, TableDefinition> TABLES_BY_RELATION =
      HistoryTables.ALL.stream()
          .collect(Collectors.toUnmodifiableMap(HistoryViews::describeRelation, table -> table));

  private HistoryViews() {}

  public static Set<Catalog.External> listRelations() {
    return TABLES_BY_RELATION.keySet();
  }

  static BoundQuery bindRows(Catalog.External relation, BindState state) {
    state.markSessionDependent();
    TableDefinition table = requireNonNull(TABLES_BY_RELATION.get(relation));
    BindContext context = state.getContext();
    if (context.getCatalog().findDefinition(table.id()) == null) {
      return RelationBinder.bindEmptyRelation(relation.columns(), state);
    }

    // A statement that copies the history must not conflict with each of its appends.
    PlanNode.Scan scan =
        RelationBinder.createScan(
            table, new ScanVersion.Unvalidated(), List.of(Field.LAST_UPDATED_SEQUENCE), state);
    boolean seesAll = context.getAccessPolicy().canMonitor();
    Projection projection = new Projection(seesAll ? scan : selectOwnRows(scan, state), state);
    for (Field field : listVisibleFields(table)) {
      Expression value = KeyLookups.getColumn(scan, field);
      if (!seesAll && HistoryTables.FIGURES.contains(field)) {
        value =
            PlanBuilders.createCase(
                List.of(
                    new Expression.When(
                        KeyLookups.getColumn(scan, HistoryTables.HIDES_FIGURES),
                        PlanBuilders.createNull(field.type()))),
                value);
      }
      projection.append(field.name(), value);
    }
    projection.append(SEQUENCE.name(), KeyLookups.getColumn(scan, Field.LAST_UPDATED_SEQUENCE));
    PlanNode rows = projection.build();
    return new BoundQuery(
        seesAll
            ? rows
            : RelationBinder.hideRows(
                rows, "membership in pg_monitor to read " + relation.sourceName(), state),
        NamedValue.zip(Lists.mapAll(relation.columns(), ResultColumn::name), rows.outputs()));
  }

  private static PlanNode selectOwnRows(PlanNode.Scan scan, BindState state) {
    return new PlanNode.Filter(
        scan,
        KeyLookups.equate(
            KeyLookups.getColumn(scan, HistoryTables.USER_ID),
            new Expression.Constant(Type.BIGINT, Value.of(state.getContext().getSessionUserId()))));
  }

  private static List<Field> listVisibleFields(TableDefinition table) {
    return table.fields().stream()
        .filter(
            field -> !List.of(HistoryTables.USER_ID, HistoryTables.HIDES_FIGURES).contains(field))
        .toList();
  }

  private static Catalog.External describeRelation(TableDefinition table) {
    return new Catalog.External(
        table.schemaName() + "." + table.name(),
        Lists.concatenate(
            Lists.mapAll(
                listVisibleFields(table), field -> new ResultColumn(field.name(), field.type())),
            List.of(SEQUENCE)),
        ESTIMATED_ROW_COUNT,
        Set.of());
  }
}
