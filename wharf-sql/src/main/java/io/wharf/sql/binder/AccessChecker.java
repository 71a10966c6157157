package io.wharf.sql.binder;

import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Checks the privileges on the tables and views that one statement's text names. The scans that the
 * binder adds by itself, such as those of key checks, need none. Not thread-safe.
 */
final class AccessChecker {
  private final Map<Expression, TableDefinition> targetsByColumn = new HashMap<>();
  private final AccessPolicy userPolicy;
  private AccessPolicy policy;
  private int hiddenReadCount;

  AccessChecker(AccessPolicy policy) {
    this.userPolicy = policy;
    this.policy = policy;
  }

  void requireOwner(ViewDefinition view) {
    policy.requireOwner(view);
  }

  void require(TableDefinition table, Privilege... privileges) {
    for (Privilege privilege : privileges) {
      policy.requirePrivilege(table, privilege);
    }
  }

  /** Requires SELECT on {@code table}, which a FROM entry reads. */
  void requireRead(TableDefinition table) {
    require(table, Privilege.SELECT);
    hiddenReadCount += userPolicy.canSelect(table) ? 0 : 1;
  }

  /** Counts the FROM entries so far that read, in a view, a table that the user may not select. */
  int getHiddenReadCount() {
    return hiddenReadCount;
  }

  /** A MERGE needs the privilege of each clause, whether or not a row reaches it. */
  void requireChange(TableDefinition table, DataChange change) {
    switch (change) {
      case DataChange.Insert insert -> {
        require(table, Privilege.INSERT);
        DataChange.OnConflict clause = insert.onConflict();
        if (clause != null && clause.updatesRow()) {
          require(table, Privilege.UPDATE);
        }
        if (clause != null && clause.hasTarget()) {
          require(table, Privilege.SELECT);
        }
      }
      case DataChange.Update _ -> require(table, Privilege.UPDATE);
      case DataChange.Delete _ -> require(table, Privilege.DELETE);
      case DataChange.Merge merge ->
          merge.clauses().forEach(clause -> require(table, getPrivilege(clause.action())));
    }
  }

  /** Declares columns of a statement's target, which need SELECT only if the statement uses one. */
  void guardColumns(TableDefinition target, List<? extends Expression> columns) {
    columns.forEach(column -> targetsByColumn.put(column, target));
  }

  /** Returns {@code column}, which the statement's text refers to. */
  Expression checkColumn(Expression column) {
    TableDefinition target = column instanceof Variable ? targetsByColumn.get(column) : null;
    if (target != null) {
      require(target, Privilege.SELECT);
    }
    return column;
  }

  /** Requires SELECT on {@code view}, and runs {@code binder} with its owner's privileges. */
  <T> T bindInView(ViewDefinition view, Supplier<T> binder) {
    AccessPolicy outerPolicy = policy;
    policy = outerPolicy.enterView(view);
    try {
      return binder.get();
    } finally {
      policy = outerPolicy;
    }
  }

  private static Privilege getPrivilege(DataChange.MergeAction action) {
    return switch (action) {
      case DataChange.InsertAction _ -> Privilege.INSERT;
      case DataChange.UpdateAction _ -> Privilege.UPDATE;
      case DataChange.DeleteAction _ -> Privilege.DELETE;
      case DataChange.NoAction _ -> Privilege.SELECT;
    };
  }
}
