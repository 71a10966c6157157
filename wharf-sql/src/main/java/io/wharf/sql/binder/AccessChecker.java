package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the privileges on the tables and views that one statement's text names. The scans that the
 * binder adds by itself, such as those of key checks, need none. Not thread-safe.
 *
 * <p>Invariant: a role under row policies passes only {@link #restrictRead}, {@link #requireChange}
 * and {@link #requireCopy}, each of which puts them into the plan. All else refuses that role.
 */
final class AccessChecker {
  private static final Set<String> ROLE_TABLE_NAMES = Set.of("system.roles", "system.role_members");
  private static final Set<String> PRIVILEGE_TABLE_NAMES =
      Set.of("system.privileges", "system.column_privileges");

  private record Guard(TableDefinition table, Field field) {}

  private record PolicyUse(AccessPolicy role, long tableId) {}

  private final Map<Expression, Guard> guardsByColumn = new HashMap<>();

  /** The policies that are being bound. */
  private final Set<PolicyUse> expansions = new HashSet<>();

  private AccessPolicy userPolicy;
  private AccessPolicy policy;
  private Consumer<Catalog.Relation> relationListener = _ -> {};
  private final List<Long> hiddenReadIds = new ArrayList<>();
  private @Nullable RowPolicies targetPolicies;
  private boolean readsTarget;

  /**
   * The role that the function being expanded, such as pg_has_role, inquires about, if constant.
   */
  private @Nullable String inquiredRoleName;

  /** Null unless that function inquires about a constant name, which can refer only to these. */
  private @Nullable List<Catalog.Relation> inquiredRelations;

  AccessChecker(AccessPolicy policy) {
    this.userPolicy = policy;
    this.policy = policy;
  }

  /** Checks the rest of the statement as if the role of {@code newPolicy} had sent it. */
  void replaceUser(AccessPolicy newPolicy) {
    userPolicy = newPolicy;
    policy = newPolicy;
  }

  void requireSchemaUsage(String schemaName) {
    policy.requireSchemaUsage(schemaName);
  }

  void requireOwner(ViewDefinition view) {
    policy.requireOwner(view);
  }

  void require(TableDefinition table, Privilege... privileges) {
    for (Privilege privilege : privileges) {
      policy.requirePrivilege(table, privilege);
    }
  }

  /** Requires SELECT on all columns and rows of {@code table}. */
  void requireRead(TableDefinition table) {
    require(table, Privilege.SELECT);
    recordRead(table);
  }

  /** Returns whether the role has SELECT on all columns and rows of {@code table}. */
  boolean canSelect(TableDefinition table) {
    return policy.canSelect(table);
  }

  /** Counts the FROM entries so far that read, in a view, a table that the user may not select. */
  int getHiddenReadCount() {
    return hiddenReadIds.size();
  }

  /** Returns the table ids of those entries, from {@code startIndex} on. */
  List<Long> listHiddenReads(int startIndex) {
    return List.copyOf(hiddenReadIds.subList(startIndex, hiddenReadIds.size()));
  }

  private void recordRead(TableDefinition table) {
    if (!userPolicy.canSelect(table)) {
      hiddenReadIds.add(table.id());
    }
  }

  /**
   * Requires SELECT on a column of {@code table}, and returns what the role may see of {@code
   * relation}, whose plan's first outputs are the table's fields. It has only the rows that the
   * policies admit. A forbidden column is replaced by a placeholder, which fails when it is used.
   */
  BoundQuery restrictRead(TableDefinition table, BoundQuery relation, BindState state) {
    if (policy.canSelect(table)) {
      requireRead(table);
      return relation;
    }
    requireSomeColumn(table, Privilege.SELECT);
    recordRead(table);
    List<Variable> row = relation.plan().outputs().subList(0, table.fields().size());
    Map<Expression, Expression> placeholders = new HashMap<>();
    for (int index = 0; index < row.size(); index++) {
      Field field = table.fields().get(index);
      if (policy.hasGrant(table, Privilege.SELECT, field)) {
        policy.requireGrant(table, Privilege.SELECT, field);
      } else {
        placeholders.put(
            row.get(index),
            new Expression.Fail(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for column %s of table %s".formatted(field.name(), table.name()),
                Type.UNKNOWN));
      }
    }
    RowPolicies policies = findPolicies(table, state);
    return new BoundQuery(
        policies == null
            ? relation.plan()
            : policies.filterRows(
                relation.plan(), row, List.of(Privilege.SELECT), /* isTarget= */ false),
        Lists.mapAll(
            relation.columns(),
            column ->
                new NamedValue(
                    column.name(), placeholders.getOrDefault(column.value(), column.value()))));
  }

  /**
   * Starts the checks of a statement that changes {@code table}. A MERGE needs the privilege of
   * each clause, whether or not a row reaches it. {@link #requireColumns} checks the assigned
   * columns.
   */
  void requireChange(TableDefinition table, DataChange change, BindState state) {
    List<Privilege> privileges =
        switch (change) {
          case DataChange.Insert insert ->
              insert.onConflict() != null && insert.onConflict().updatesRow()
                  ? List.of(Privilege.INSERT, Privilege.UPDATE)
                  : List.of(Privilege.INSERT);
          case DataChange.Update _ -> List.of(Privilege.UPDATE);
          case DataChange.Delete _ -> List.of(Privilege.DELETE);
          case DataChange.Merge merge ->
              Lists.mapAll(merge.clauses(), clause -> getPrivilege(clause.action()));
        };
    privileges.forEach(privilege -> requireSomeColumn(table, privilege));
    targetPolicies = findPolicies(table, state);
    readsTarget = privileges.contains(Privilege.SELECT) || !change.returning().isEmpty();
    if (change instanceof DataChange.Insert insert
        && insert.onConflict() != null
        && insert.onConflict().hasTarget()) {
      requireColumns(table, Privilege.SELECT, TableKeys.getUniqueKey(table));
      readsTarget = true;
    }
  }

  /** Starts the checks of a COPY into {@code fields}. */
  void requireCopy(TableDefinition table, List<Field> fields, BindState state) {
    requireColumns(table, Privilege.INSERT, fields);
    targetPolicies = findPolicies(table, state);
  }

  /** Requires {@code privilege} on {@code fields}, whatever the row policies are. */
  void requireColumns(TableDefinition table, Privilege privilege, List<Field> fields) {
    if (policy.hasGrant(table, privilege, null)) {
      policy.requireGrant(table, privilege, null);
    } else {
      fields.forEach(field -> policy.requireGrant(table, privilege, field));
    }
  }

  /** Returns null unless row policies restrict the statement's changes. */
  @Nullable RowPolicies findTargetPolicies() {
    return targetPolicies;
  }

  /** Returns whether the text that has been bound uses a column of the target, or has RETURNING. */
  boolean readsTarget() {
    return readsTarget;
  }

  /**
   * Declares a row of a statement's target, whose columns need SELECT only if the statement uses
   * them.
   */
  void guardColumns(TableDefinition target, List<? extends Expression> row) {
    for (int index = 0; index < target.fields().size(); index++) {
      guardsByColumn.put(row.get(index), new Guard(target, target.fields().get(index)));
    }
  }

  /** Returns {@code column}, which the statement's text refers to. */
  Expression checkColumn(Expression column) {
    Guard guard = column instanceof Variable ? guardsByColumn.get(column) : null;
    if (guard != null && expansions.isEmpty()) {
      requireColumns(guard.table(), Privilege.SELECT, List.of(guard.field()));
      readsTarget = true;
    }
    return column;
  }

  /** Passes each table and view that is read from now on to {@code listener}. */
  void setRelationListener(Consumer<Catalog.Relation> listener) {
    relationListener = listener;
  }

  void recordRelation(Catalog.Relation relation) {
    if (relation instanceof Catalog.Table || relation instanceof Catalog.View) {
      relationListener.accept(relation);
    }
  }

  /**
   * Runs {@code binder} on a policy of {@code table}, whose own columns need no privilege. {@code
   * sourceCheck} gets each table and view that it reads.
   */
  <T> T bindInPolicy(
      TableDefinition table, Consumer<Catalog.Relation> sourceCheck, Supplier<T> binder) {
    PolicyUse expansion = new PolicyUse(policy, table.id());
    if (!expansions.add(expansion)) {
      throw WharfException.format(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in policy for relation \"%s\"",
          table.name());
    }
    Consumer<Catalog.Relation> outerListener = relationListener;
    relationListener = sourceCheck;
    try {
      return binder.get();
    } finally {
      relationListener = outerListener;
      expansions.remove(expansion);
    }
  }

  /**
   * Runs {@code binder} on the body of a function that reads the access of only one role. {@code
   * roleName} is null unless that role is a constant.
   */
  <T> T bindRoleInquiry(@Nullable String roleName, Supplier<T> binder) {
    String outerRoleName = inquiredRoleName;
    inquiredRoleName = roleName;
    try {
      return binder.get();
    } finally {
      inquiredRoleName = outerRoleName;
    }
  }

  /**
   * Runs {@code binder} on the body of a function that reads the privileges on one of {@code
   * relations}.
   */
  <T> T bindRelationInquiry(List<Catalog.Relation> relations, Supplier<T> binder) {
    List<Catalog.Relation> outerRelations = inquiredRelations;
    inquiredRelations = relations;
    try {
      return binder.get();
    } finally {
      inquiredRelations = outerRelations;
    }
  }

  /** Records a read of a system table, which decides the role's access if a policy has it. */
  void recordSystemRead(String sourceName) {
    boolean hasPrivileges = PRIVILEGE_TABLE_NAMES.contains(sourceName);
    if (!expansions.isEmpty() && (hasPrivileges || ROLE_TABLE_NAMES.contains(sourceName))) {
      policy.recordAccessLookup(inquiredRoleName, hasPrivileges, inquiredRelations);
    }
  }

  private @Nullable RowPolicies findPolicies(TableDefinition table, BindState state) {
    List<RowPolicy> policies = policy.findRowPolicies(table);
    return policies == null ? null : new RowPolicies(table, policies, state);
  }

  /**
   * Requires {@code privilege} on the table or on one of its columns, whatever the row policies
   * are.
   */
  void requireSomeColumn(TableDefinition table, Privilege privilege) {
    policy.requireGrant(
        table,
        privilege,
        policy.hasGrant(table, privilege, null)
            ? null
            : table.fields().stream()
                .filter(field -> policy.hasGrant(table, privilege, field))
                .findFirst()
                .orElse(null));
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
