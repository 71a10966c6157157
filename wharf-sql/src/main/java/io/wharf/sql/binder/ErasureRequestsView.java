package io.wharf.sql.binder;

import io.wharf.schema.ErasureRequests;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Binds {@code system.erasure_requests}: the stored {@link ErasureRequests} that the user may see,
 * each with the state of the batch that holds it.
 */
public final class ErasureRequestsView {
  public static final String NAME = "system.erasure_requests";

  /** The source of the ids of the domains whose requests the user may see. NULL stands for all. */
  public static final String DOMAINS_SOURCE = NAME + ".domains";

  /**
   * The source of the batches, with disjoint ranges. Its columns are the table's id, the first and
   * the last sequence, and the {@link #BATCH_COLUMNS}.
   */
  public static final String BATCHES_SOURCE = NAME + ".batches";

  private static final ResultColumn SEQUENCE = new ResultColumn("sequence", Type.BIGINT);
  private static final List<ResultColumn> BATCH_COLUMNS =
      List.of(
          new ResultColumn("state", Type.TEXT),
          new ResultColumn("purge_deadline", Type.TIMESTAMPTZ),
          new ResultColumn("purged_at", Type.TIMESTAMPTZ));
  private static final int ESTIMATED_ROW_COUNT = 1000;

  public static final Catalog.External RELATION =
      new Catalog.External(
          NAME,
          Stream.of(
                  Lists.mapAll(
                      ErasureRequests.VISIBLE_FIELDS,
                      field -> new ResultColumn(field.name(), field.type())),
                  List.of(SEQUENCE),
                  BATCH_COLUMNS)
              .flatMap(List::stream)
              .toList(),
          ESTIMATED_ROW_COUNT,
          Set.of());

  private ErasureRequestsView() {}

  static BoundQuery bindRows(BindState state) {
    state.markSessionDependent();
    if (state.getContext().getCatalog().findDefinition(ErasureRequests.TABLE.id()) == null) {
      return RelationBinder.bindEmptyRelation(RELATION.columns(), state);
    }
    PlanNode.Scan requests =
        RelationBinder.createScan(
            ErasureRequests.TABLE,
            PlanNode.Scan.CURRENT_VERSION,
            List.of(Field.LAST_UPDATED_SEQUENCE),
            state);
    Variable sequence = KeyLookups.getColumn(requests, Field.LAST_UPDATED_SEQUENCE);
    PlanNode batches =
        RelationBinder.createExternalInput(
            BATCHES_SOURCE,
            Lists.concatenate(
                Lists.mapAll(
                    List.of("table_id", "first_sequence", "last_sequence"),
                    name -> new ResultColumn(name, Type.BIGINT)),
                BATCH_COLUMNS),
            false,
            ESTIMATED_ROW_COUNT,
            state);
    List<Variable> batch = batches.outputs();
    Expression isInBatch =
        new Expression.And(
            List.of(
                KeyLookups.equate(
                    KeyLookups.getColumn(requests, ErasureRequests.TABLE_ID), batch.get(0)),
                new Expression.Not(
                    new Expression.Comparison(ComparisonOperator.GREATER, batch.get(1), sequence)),
                new Expression.Not(
                    new Expression.Comparison(
                        ComparisonOperator.GREATER, sequence, batch.get(2)))));
    Projection projection =
        new Projection(
            PlanBuilders.createJoin(PlanNode.JoinKind.LEFT, requests, batches, isInBatch), state);
    ErasureRequests.VISIBLE_FIELDS.forEach(
        field -> projection.append(field.name(), KeyLookups.getColumn(requests, field)));
    projection.append(SEQUENCE.name(), sequence);
    // An uncommitted request has no batch yet, and only those of dropped tables are ever removed.
    Expression stateWithoutBatch =
        PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    new Expression.IsNull(sequence), PlanBuilders.createText("open"))),
            PlanBuilders.createText("purged"));
    projection.append(
        "state", new Expression.Coalesce(List.of(batch.get(3), stateWithoutBatch), Type.TEXT));
    batch.subList(4, batch.size()).forEach(column -> projection.append(column.name(), column));
    Variable domainId =
        projection.define(KeyLookups.getColumn(requests, ErasureRequests.DOMAIN_ID));
    PlanNode visible = selectVisibleRows(projection.build(), domainId, state);

    List<String> names = Lists.mapAll(RELATION.columns(), ResultColumn::name);
    return new BoundQuery(
            visible, NamedValue.zip(names, visible.outputs().subList(0, names.size())))
        .project(state);
  }

  /** A barrier keeps the other rows out of error messages. */
  private static PlanNode selectVisibleRows(PlanNode rows, Variable domainId, BindState state) {
    PlanNode domains =
        RelationBinder.createExternalInput(
            DOMAINS_SOURCE, List.of(new ResultColumn("domain_id", Type.BIGINT)), false, 1, state);
    Variable visibleId = domains.outputs().getFirst();
    return new PlanNode.Barrier(
        KeyLookups.filterByMatch(
            PlanNode.JoinKind.SEMI,
            rows,
            domains,
            new Expression.Or(
                List.of(
                    new Expression.IsNull(visibleId), KeyLookups.equate(domainId, visibleId)))));
  }
}
