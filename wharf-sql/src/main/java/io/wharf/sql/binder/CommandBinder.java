package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.InexactExpressionRewriter;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Binds the utility statements. */
final class CommandBinder {
  /** The size of a COPY's input is unknown when it is planned, so the plan assumes a bulk load. */
  private static final long ESTIMATED_COPY_ROW_COUNT = 10_000_000;

  private static final long ESTIMATED_STDIN_ROW_COUNT = 1000;

  private final BindState state;
  private final BindContext context;

  CommandBinder(BindState state) {
    this.state = state;
    this.context = state.getContext();
  }

  BoundStatement bind(Command command) {
    return switch (command) {
      case Command.CopyFrom copy -> bindCopyFrom(copy);
      case Command.CopyTo copy -> FilesBinder.bindCopyTo(copy, state);
      case Command.Explain explain -> {
        state.setExplained(true);
        BoundStatement explained = Binder.bindStatement(explain.statement(), state);
        BoundStatement executed =
            explained instanceof BoundStatement.Execute execute ? execute.statement() : explained;
        if (executed instanceof BoundStatement.SignalSessions
            || executed instanceof BoundStatement.SetConfig) {
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "EXPLAIN of pg_cancel_backend, pg_terminate_backend or set_config is not supported");
        }
        yield new BoundStatement.Explain(explained, explain.analyze());
      }
      case Command.Prepare prepare -> bindPrepare(prepare);
      case Command.Execute execute -> bindExecute(execute);
      case Command.Truncate truncate ->
          new BoundStatement.Truncate(
              truncate.tables().stream()
                  .map(state.getRelations()::resolveTable)
                  .distinct()
                  .toList());
      case Command.Optimize optimize -> OptimizeBinder.bind(optimize, state);
      case Command.OnDomain onDomain -> DomainBinder.bind(onDomain, state);
      case Command.EraseLike erase -> EraseBinder.bind(erase, state);
      case Command.Erase erase -> EraseBinder.bind(erase, state);
      case Command.Restore restore -> HistoryBinder.bindRestore(restore, state);
      case Command.ModifyingWith with -> ModifyingWithBinder.bind(with, state);
      case Command.Revert revert -> RevertBinder.bind(revert, state);
      case Command.Vacuum vacuum ->
          new BoundStatement.Vacuum(
              resolveTables(vacuum.tables()),
              vacuum.retention() == null ? null : evaluateRetention(vacuum.retention()),
              vacuum.dryRun(),
              vacuum.onlyDropped());
      case Command.ForgetFiles forget -> new BoundStatement.ForgetFiles(forget.location());
      case Command.AlterSystem alter ->
          new BoundStatement.AlterSystem(alter.action(), alter.value());
      case Command.Analyze analyze -> {
        List<TableDefinition> _ = resolveTables(analyze.tables());
        yield new BoundStatement.NoOperation("ANALYZE");
      }
    };
  }

  private List<TableDefinition> resolveTables(List<QualifiedName> names) {
    return names.stream().map(state.getRelations()::resolveTableOrStoredView).distinct().toList();
  }

  private BoundStatement bindCopyFrom(Command.CopyFrom copy) {
    TableDefinition table = state.getRelations().resolveTable(copy.table());
    TargetColumns columns = new TargetColumns(table, state);
    List<Field> fields = columns.resolveFields(copy.columnNames());
    state.getAccess().requireCopy(table, fields, state);
    boolean distributed = copy.location() != null;
    PlanNode input =
        RelationBinder.createExternalInput(
            BoundStatement.CopyFrom.SOURCE_NAME,
            Lists.mapAll(fields, field -> new ResultColumn(field.name(), field.type())),
            distributed,
            distributed ? ESTIMATED_COPY_ROW_COUNT : ESTIMATED_STDIN_ROW_COUNT,
            state);
    List<Expression> row = columns.completeRow(fields, input.outputs());
    ModificationBuilder builder =
        new ModificationBuilder(table, input, RowOperation.INSERT, row, state);
    return new BoundStatement.CopyFrom(
        builder.build(null, List.of()), fields, copy.location(), copy.options());
  }

  private BoundStatement bindPrepare(Command.Prepare prepare) {
    List<Type> declaredTypes =
        Lists.mapAll(prepare.parameterTypes(), TypeResolver::resolveParameterType);
    BoundStatement bound = Binder.bind(prepare.statement(), declaredTypes, context);
    if (context.findPreparedStatement(prepare.name()) != null) {
      throw WharfException.format(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"%s\" already exists",
          prepare.name());
    }
    return new BoundStatement.Prepare(
        prepare.name(),
        prepare.statement(),
        bound.parameterTypes(),
        bound.resultColumns(),
        context.getConventions());
  }

  /** A numeric parameter takes the scale of its argument, so that the value stays exact. */
  private BoundStatement bindExecute(Command.Execute execute) {
    BoundStatement.Prepare prepared = context.findPreparedStatement(execute.name());
    if (prepared == null) {
      throw WharfException.format(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"%s\" does not exist",
          execute.name());
    }
    List<Type> types = prepared.statementParameterTypes();
    if (execute.arguments().size() != types.size()) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR,
          "prepared statement \"%s\" takes %d parameters but was given %d",
          execute.name(),
          types.size(),
          execute.arguments().size());
    }
    List<Expression> arguments = new ArrayList<>();
    for (Type type : types) {
      Expression argument =
          ExpressionBinder.bindConstant(execute.arguments().get(arguments.size()), state);
      arguments.add(
          type.kind() == TypeKind.DECIMAL
              ? Coercions.coerceToNumeric(argument, CastContext.ASSIGNMENT)
              : Coercions.coerce(argument, type, CastContext.ASSIGNMENT));
    }
    state.getParameters().checkUnused();
    BoundStatement bound =
        Binder.bind(
            prepared.statement(),
            Expressions.getTypes(arguments),
            context,
            state.isExplained(),
            prepared.conventions());
    ResultColumn.requireUnchanged(prepared.statementColumns(), bound.resultColumns());
    return new BoundStatement.Execute(
        bound, Lists.mapAll(arguments, InexactExpressionRewriter::rewriteConstant));
  }

  private Duration evaluateRetention(Expr retention) {
    Value.Int128Value interval =
        (Value.Int128Value)
            ExpressionBinder.evaluateConstant(retention, Type.INTERVAL, "RETAIN", state);
    Duration duration =
        Duration.ofDays(Intervals.normalizeHigh(interval.high(), interval.low()))
            .plusNanos(TimeUnit.MICROSECONDS.toNanos(Intervals.normalizeLow(interval.low())));
    if (duration.isNegative()) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "argument of RETAIN must not be negative");
    }
    return duration;
  }
}
