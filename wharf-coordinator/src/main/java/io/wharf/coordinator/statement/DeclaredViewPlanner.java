package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.catalog.CatalogLookups;
import io.wharf.coordinator.catalog.CatalogSources;
import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.view.CanonicalStatistics;
import io.wharf.coordinator.view.ViewPlanner;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.function.FormatFunctions;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.AccessPolicy;
import io.wharf.sql.binder.BindContext;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.distribution.Planner;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Securable;
import io.wharf.text.DateOrder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds and plans the query of a materialized view for its maintenance, which no session runs. */
public final class DeclaredViewPlanner implements ViewPlanner {
  private final CatalogSources sources;

  public DeclaredViewPlanner(CatalogSources sources) {
    this.sources = sources;
  }

  @Override
  public List<Fragment> planView(
      ViewDefinition view, Snapshot snapshot, Runnable cancellationCheck) {
    return PlanningCancellation.callWithCheck(
        cancellationCheck, () -> createPlan(view, snapshot, cancellationCheck));
  }

  private List<Fragment> createPlan(
      ViewDefinition view, Snapshot snapshot, Runnable cancellationCheck) {
    Context context =
        new Context(
            new SnapshotCatalog(
                sources, snapshot, new CatalogLookups(snapshot, List::of), _ -> {}, Long.MAX_VALUE),
            new EvaluationContext(requireNonNull(view.materializedTimeZone()), DateOrder.MDY, 0),
            Authorizer.of(
                snapshot.getAccess().getList(Securable.ofView(view)).ownerName(), snapshot));
    String text =
        "TABLE "
            + FormatFunctions.quoteIdentifier(view.schemaName())
            + "."
            + FormatFunctions.quoteIdentifier(view.name());
    LogicalStatement.Query query =
        ((BoundStatement.Select) Binder.bind(Parser.parseQuery(text), context)).query();
    CanonicalStatistics statistics = CanonicalStatistics.tryCreate(query.root(), snapshot);
    return statistics == null
        ? List.of()
        : Planner.plan(
                query, List.of(), context.getConstantEvaluator(), statistics, cancellationCheck)
            .fragments();
  }

  /**
   * An incremental view does not depend on its session. Whether its build fails is observable, so
   * it is built only while its {@code owner} may read all that its query reads.
   */
  private record Context(Catalog catalog, EvaluationContext evaluation, AccessPolicy owner)
      implements BindContext {
    @Override
    public Catalog getCatalog() {
      return catalog;
    }

    @Override
    public List<String> getSearchPath() {
      return List.of();
    }

    @Override
    public String getTemporarySchemaName() {
      return TableDefinition.TEMPORARY_SCHEMA_PREFIX;
    }

    @Override
    public String getUserName() {
      return "";
    }

    @Override
    public String getSessionUserName() {
      return "";
    }

    @Override
    public AccessPolicy getAccessPolicy() {
      return owner;
    }

    @Override
    public String getDatabaseName() {
      return "wharf";
    }

    @Override
    public String getVersionText() {
      return "";
    }

    @Override
    public int getBackendProcessId() {
      return 0;
    }

    @Override
    public long getStatementMicroseconds() {
      return 0;
    }

    @Override
    public @Nullable String findSetting(String name) {
      return name.equals("row_security") ? "off" : null;
    }

    @Override
    public List<String> listSettingNames() {
      return List.of();
    }

    @Override
    public BoundStatement.@Nullable Prepare findPreparedStatement(String name) {
      return null;
    }

    @Override
    public EvaluationContext.Conventions getConventions() {
      return evaluation.getConventions();
    }

    @Override
    public EvaluationContext.@Nullable Conventions findPreparedConventions() {
      return null;
    }

    @Override
    public long allocateTableId() {
      throw new IllegalStateException("a view's query creates no table");
    }

    @Override
    public ConstantEvaluator getConstantEvaluator() {
      ConstantEvaluator evaluator = ExpressionCompiler.createConstantEvaluator(evaluation);
      return expression -> {
        PlanningCancellation.checkCancellation();
        return evaluator.evaluate(expression);
      };
    }

    @Override
    public void hideProgress() {}

    @Override
    public Catalog.External openFiles(
        String pattern, Map<String, String> options, List<ResultColumn> declaredColumns) {
      throw new IllegalStateException("a view's query reads no files");
    }
  }
}
