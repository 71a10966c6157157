package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.JsonCalls;
import io.wharf.type.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an expression or a query can refer to: one query level, and through {@code parent} the
 * enclosing ones.
 *
 * @param parent null at the top of a statement or a view
 * @param calls null outside a SELECT
 * @param commonTables those of one WITH clause, by name
 * @param mergeAction the value of {@code merge_action()}; null outside the RETURNING of a MERGE
 */
record Scope(
    BindState state,
    @Nullable Scope parent,
    Namespace namespace,
    Clause clause,
    @Nullable SelectCalls calls,
    Map<String, CommonTable> commonTables,
    @Nullable Expression mergeAction) {
  /** An entry of a WITH clause. */
  sealed interface CommonTable {}

  /**
   * A WITH query that can be referred to.
   *
   * @param relationCount the number of FROM entries that each reference expands to
   */
  record DefinedTable(int cteId, PlanNode plan, List<String> columnNames, int relationCount)
      implements CommonTable {}

  /** An entry of WITH RECURSIVE, as its recursive term sees it. */
  record IteratedTable(PlanNode.WorkingTable rows, List<String> columnNames)
      implements CommonTable {}

  /** An INSERT, UPDATE, DELETE or MERGE without RETURNING. */
  record RowlessChange() implements CommonTable {}

  /** An entry of WITH RECURSIVE that is not bound yet, so that a reference to it is recursive. */
  record PendingTable() implements CommonTable {}

  static Scope createRoot(BindState state) {
    return new Scope(state, null, Namespace.EMPTY, Clause.CONSTANT, null, Map.of(), null);
  }

  Scope createChild(Namespace names, Clause childClause) {
    return new Scope(state, this, names, childClause, null, Map.of(), mergeAction);
  }

  Scope createSelectChild(Namespace names, SelectCalls selectCalls) {
    return new Scope(state, this, names, Clause.SELECT, selectCalls, Map.of(), mergeAction);
  }

  Scope createWithChild(Map<String, CommonTable> tables) {
    return new Scope(state, this, Namespace.EMPTY, Clause.FROM, null, tables, mergeAction);
  }

  Scope withClause(Clause newClause) {
    return new Scope(state, parent, namespace, newClause, calls, commonTables, mergeAction);
  }

  Scope withMergeAction(Expression action) {
    return new Scope(state, parent, namespace, clause, calls, commonTables, action);
  }

  Expression bind(Expr expression) {
    return ExpressionBinder.bind(expression, this);
  }

  /** Returns {@code plan}, or the equivalent plan of an earlier subquery of this SELECT. */
  PlanNode internSubquery(PlanNode plan) {
    return calls == null ? plan : calls.internSubquery(plan);
  }

  List<Expression> bindAll(List<Expr> expressions) {
    return Lists.mapAll(expressions, this::bind);
  }

  /** Binds the argument of {@code construct}, such as WHERE, which must convert to {@code type}. */
  Expression bindArgument(Expr argument, Type type, String construct) {
    Expression bound = bind(argument);
    try {
      if (!Coercions.canCoerce(bound.type(), type, CastContext.ASSIGNMENT)) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "argument of %s must be type %s, not type %s",
            construct,
            type,
            bound.type().kind().getSqlName());
      }
      return state.coerce(bound, type, CastContext.ASSIGNMENT);
    } catch (WharfException e) {
      throw e.withPosition(argument.position());
    }
  }

  /** Binds the predicate of {@code construct}. A null {@code condition} is true. */
  Expression bindCondition(@Nullable Expr condition, String construct) {
    return condition == null ? Expression.TRUE : bindArgument(condition, Type.BOOLEAN, construct);
  }

  Expression resolveColumn(List<String> qualifiers, String name) {
    if (!qualifiers.isEmpty()) {
      Expression row = findRow(qualifiers);
      if (row != null) {
        return JsonCalls.getField(row, name);
      }
      Expression value = NamedValue.find(resolveTable(qualifiers).columns(), name);
      if (value == null) {
        throw WharfException.format(
            SqlState.UNDEFINED_COLUMN, "column %s.%s does not exist", qualifiers.getLast(), name);
      }
      return state.getAccess().checkColumn(value);
    }
    Expression value = findColumn(name);
    if (value != null) {
      return state.getAccess().checkColumn(value);
    }
    Namespace.Table table = findTableAsValue(name);
    if (table != null && table.rowValue() instanceof Namespace.OnlyColumn) {
      return table.columns().getFirst().value();
    }
    if (table != null) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "table \"%s\" cannot be used as a value", name);
    }
    throw WharfException.format(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
  }

  /**
   * Returns the FROM entry called {@code name}, or null if there is none or a column has that name.
   */
  Namespace.@Nullable Table findTableAsValue(String name) {
    return findColumn(name) == null ? findTable(List.of(name)) : null;
  }

  /**
   * Returns the column or field of a row type that {@code path} names, or null. The name of a FROM
   * entry has precedence.
   */
  private @Nullable Expression findRow(List<String> path) {
    if (findTable(path) != null) {
      return null;
    }
    Namespace.Table table = path.size() > 1 ? findTable(path.subList(0, 1)) : null;
    Expression value =
        table == null ? findColumn(path.getFirst()) : NamedValue.find(table.columns(), path.get(1));
    if (value == null || value.type().variant() != Type.Variant.ROW) {
      return null;
    }
    value = state.getAccess().checkColumn(value);
    for (String field : path.subList(table == null ? 1 : 2, path.size())) {
      value = JsonCalls.getField(value, field);
    }
    return value;
  }

  private @Nullable Expression findColumn(String name) {
    Expression value = NamedValue.find(namespace.columns(), name);
    return value != null || parent == null ? value : parent.findColumn(name);
  }

  private Namespace.@Nullable Table findTable(List<String> qualifiers) {
    Namespace.Table table = namespace.findTable(qualifiers);
    return table != null || parent == null ? table : parent.findTable(qualifiers);
  }

  Namespace.Table resolveTable(List<String> qualifiers) {
    if (qualifiers.size() > 2) {
      state
          .getRelations()
          .checkDatabase(String.join(".", qualifiers.subList(0, qualifiers.size() - 2)));
    }
    Namespace.Table table = findTable(qualifiers);
    if (table != null) {
      return table;
    }
    throw WharfException.format(
        SqlState.UNDEFINED_TABLE,
        "missing FROM-clause entry for table \"%s\"",
        qualifiers.getLast());
  }

  /** Returns null if no enclosing WITH clause defines {@code name}. */
  @Nullable CommonTable findCommonTable(String name) {
    for (Scope level = this; level != null; level = level.parent) {
      CommonTable table = level.commonTables.get(name);
      if (table != null) {
        return table;
      }
    }
    return null;
  }

  /** Returns the innermost level that defines a column in {@code expressions}, else this one. */
  Scope findDefiningLevel(List<Expression> expressions) {
    Set<Variable> variables = new HashSet<>();
    for (Expression expression : expressions) {
      state.getSharedOperands().collectColumns(expression, variables);
    }
    for (Scope level = this; level != null && !variables.isEmpty(); level = level.parent) {
      if (level.namespace.definesAny(variables)) {
        return level;
      }
    }
    return this;
  }
}
