package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names and types are resolved. Immutable.
 *
 * <p>Binding has checked the existence of objects against the catalog, with IF [NOT] EXISTS.
 */
public sealed interface BoundStatement {
  /** Returns the types of $1, $2 and so on. None is unknown. */
  default List<Type> parameterTypes() {
    return List.of();
  }

  /** Returns the columns that the client receives. Those of SHOW are the session's concern. */
  default List<ResultColumn> resultColumns() {
    return List.of();
  }

  /**
   * Returns whether binding again would give an equivalent statement while the catalog and the
   * search path are unchanged. It would not after reading other session state or a table id.
   */
  default boolean reusable() {
    return false;
  }

  /** SELECT, VALUES or TABLE. */
  record Select(LogicalStatement.Query query, List<Type> parameterTypes, boolean reusable)
      implements BoundStatement {
    @Override
    public List<ResultColumn> resultColumns() {
      return describeColumns(query.columnNames(), query.root().outputs());
    }
  }

  /**
   * {@code SELECT ..., set_config(...)}. Each row of {@code arguments} has the other items, and
   * then the three arguments of one call.
   */
  record SetConfig(Select arguments, String columnName) implements BoundStatement {
    @Override
    public List<Type> parameterTypes() {
      return arguments.parameterTypes();
    }

    @Override
    public List<ResultColumn> resultColumns() {
      List<ResultColumn> columns = new ArrayList<>(arguments.resultColumns());
      columns.subList(columns.size() - 3, columns.size()).clear();
      columns.add(new ResultColumn(columnName, Type.TEXT));
      return columns;
    }
  }

  /**
   * A SELECT with {@code pg_cancel_backend}, or {@code pg_terminate_backend} if {@code terminates}.
   *
   * @param columnIndex the column of {@code rows} that has the argument, which the result replaces
   */
  record SignalSessions(Select rows, int columnIndex, boolean terminates)
      implements BoundStatement {
    @Override
    public List<Type> parameterTypes() {
      return rows.parameterTypes();
    }

    @Override
    public List<ResultColumn> resultColumns() {
      List<ResultColumn> columns = new ArrayList<>(rows.resultColumns());
      columns.set(columnIndex, new ResultColumn(columns.get(columnIndex).name(), Type.BOOLEAN));
      return columns;
    }
  }

  /** A statement on roles, owners or privileges, with the tables and views that it names. */
  record ChangeAccess(AccessCommand command, List<Catalog.Relation> relations)
      implements BoundStatement {}

  /** The DML statements, by the first word of their command tags. */
  enum ModifyKind {
    INSERT,
    /** INSERT ... ON CONFLICT, whose tag is that of INSERT. */
    UPSERT,
    UPDATE,
    DELETE,
    MERGE
  }

  /**
   * A DML statement.
   *
   * @param reservesReads whether it reserves its read set even if it is estimated to be short
   */
  record Modify(
      ModifyKind kind,
      LogicalStatement.Modification modification,
      List<Type> parameterTypes,
      boolean reusable,
      boolean reservesReads)
      implements BoundStatement {
    @Override
    public List<ResultColumn> resultColumns() {
      return describeColumns(modification.returningNames(), modification.returning());
    }
  }

  /**
   * A statement whose WITH clause changes rows.
   *
   * @param parts those changes in order, and then the main statement, a {@link Select} or a {@link
   *     Modify}
   */
  record ModifyingWith(List<BoundStatement> parts, List<Type> parameterTypes)
      implements BoundStatement {
    /** Returns the name of the external input that has the RETURNING rows of a part. */
    public static String getSourceName(int partIndex) {
      return PlanNode.ExternalInput.RETURNING_SOURCE_PREFIX + (partIndex + 1);
    }

    @Override
    public List<ResultColumn> resultColumns() {
      return parts.getLast().resultColumns();
    }
  }

  /** CREATE TABLE, or CREATE TABLE AS ... WITH NO DATA. */
  record CreateTable(TableDefinition table) implements BoundStatement {}

  /**
   * Repeats the erasures of {@code source} on {@code table}.
   *
   * @param table has the secret of {@code source}, so it may be the next version of its definition
   * @param createsTable whether this is CREATE TABLE with LIKE
   */
  record CopyErasures(TableDefinition table, TableDefinition source, boolean createsTable)
      implements BoundStatement {}

  /** A statement on an erase domain. */
  sealed interface OnDomain extends BoundStatement {
    TableDefinition domain();
  }

  /** CREATE ERASE DOMAIN. */
  record CreateDomain(TableDefinition domain) implements OnDomain {}

  /** DROP ERASE DOMAIN. */
  record DropDomain(TableDefinition domain) implements OnDomain {}

  /** Gives {@code domain} and all its {@code members} the erasures of the member {@code source}. */
  record ExtendDomain(TableDefinition domain, List<TableDefinition> members, TableDefinition source)
      implements OnDomain {}

  /**
   * ERASE FROM DOMAIN.
   *
   * @param keys has each key, and then the request's id or NULL
   */
  record EraseFromDomain(
      TableDefinition domain,
      List<TableDefinition> members,
      LogicalStatement.Query keys,
      List<Type> parameterTypes)
      implements OnDomain {}

  /** CREATE TABLE AS. The new table is that of {@code modification}. */
  record CreateTableAs(LogicalStatement.Modification modification, List<Type> parameterTypes)
      implements BoundStatement {}

  /**
   * CREATE or REFRESH of a stored materialized view.
   *
   * @param previous null for CREATE
   * @param modification null for WITH NO DATA
   * @param notice null for REFRESH
   */
  record StoreView(
      @Nullable TableDefinition previous,
      TableDefinition table,
      LogicalStatement.@Nullable Modification modification,
      @Nullable String notice)
      implements BoundStatement {}

  /** REFRESH of an incremental materialized view. */
  record RefreshView(ViewDefinition view) implements BoundStatement {}

  /** DROP MATERIALIZED VIEW, with those of its stored and incremental views that exist. */
  record DropMaterializedViews(List<TableDefinition> tables, List<ViewDefinition> views)
      implements BoundStatement {}

  /**
   * RESTORE of an existing table, or REVERT.
   *
   * @param rowCounts has a row for each {@link UndoneRow} that occurs: its ordinal and its count
   * @param restoredSequence the version from which rows come back
   * @param revertOptions null for RESTORE
   */
  record Undo(
      LogicalStatement.Modification modification,
      LogicalStatement.Query rowCounts,
      long restoredSequence,
      @Nullable RevertOptions revertOptions)
      implements BoundStatement {}

  /** RESTORE of a dropped table, which creates a copy of {@code source} as of {@code sequence}. */
  record RestoreDropped(CreateTableAs creation, TableDefinition source, long sequence)
      implements BoundStatement {
    public TableDefinition getTable() {
      return creation.modification().table();
    }
  }

  /** DROP TABLE, with those of its tables that exist. */
  record DropTables(List<TableDefinition> tables) implements BoundStatement {}

  /** TRUNCATE. */
  record Truncate(List<TableDefinition> tables) implements BoundStatement {}

  /**
   * ALTER TABLE or CREATE INDEX. {@code table} has the id of {@code previous} and the next schema
   * version.
   *
   * @param uniqueCheck null unless the statement sets a unique key
   */
  record AlterTable(
      TableDefinition previous,
      TableDefinition table,
      LogicalStatement.@Nullable KeyLookup uniqueCheck,
      String commandTag)
      implements BoundStatement {}

  /** ALTER VIEW or ALTER TABLE with RENAME TO, on a view. */
  record RenameView(ViewDefinition previous, ViewDefinition view, String commandTag)
      implements BoundStatement {}

  /**
   * COMMENT ON.
   *
   * @param schemaName null for the database
   * @param relation null for the database or a schema
   * @param columnKey empty for the object itself, else a table's field id or a view's column name
   */
  record Comment(
      @Nullable String schemaName,
      Catalog.@Nullable Relation relation,
      String columnKey,
      String text)
      implements BoundStatement {}

  /** DROP INDEX, with the next definition of each table that loses an index. */
  record DropIndexes(List<TableDefinition> tables) implements BoundStatement {}

  /** ALTER TABLE ... ADD FILES. */
  record AddFiles(TableDefinition table, String pattern, Map<String, String> options)
      implements BoundStatement {}

  /** CREATE TABLE ... FROM ICEBERG. {@code target} has an id and a name, but no columns. */
  record ImportTable(TableDefinition target, String location) implements BoundStatement {}

  /** CREATE SCHEMA. {@code ownerName} is null without AUTHORIZATION. */
  record CreateSchema(String name, @Nullable String ownerName) implements BoundStatement {}

  /** DROP SCHEMA, with those of its schemas that exist. They may still have relations. */
  record DropSchemas(List<String> names, boolean cascade) implements BoundStatement {}

  /** CREATE VIEW. If {@code replace}, a view with the same name exists and is replaced. */
  record CreateView(ViewDefinition view, boolean replace) implements BoundStatement {}

  /** DROP VIEW, with those of its views that exist. */
  record DropViews(List<ViewDefinition> views) implements BoundStatement {}

  /** A statement with nothing to do: ANALYZE, or one that IF [NOT] EXISTS has skipped. */
  record NoOperation(String commandTag) implements BoundStatement {}

  /**
   * COPY FROM. The plan reads an ExternalInput named {@link #SOURCE_NAME} with one column for each
   * of {@code fields}.
   *
   * @param location a path or URI; null for STDIN
   * @param options by lower-case name. An option without a value is "true"; the value of a column
   *     list is its names joined by commas, or "*".
   */
  record CopyFrom(
      LogicalStatement.Modification modification,
      List<Field> fields,
      @Nullable String location,
      Map<String, String> options)
      implements BoundStatement {
    public static final String SOURCE_NAME = PlanNode.ExternalInput.COPY_SOURCE_NAME;
  }

  /**
   * COPY TO.
   *
   * @param location a path or URI; null for STDOUT
   * @param options as in {@link CopyFrom}
   * @param partitionKeys the columns of PARTITION_BY
   */
  record CopyTo(
      Select select,
      @Nullable String location,
      Map<String, String> options,
      List<Variable> partitionKeys)
      implements BoundStatement {}

  /** EXPLAIN of a Select, Modify, CreateTableAs or Execute. */
  record Explain(BoundStatement statement, boolean analyze) implements BoundStatement {
    @Override
    public List<Type> parameterTypes() {
      return statement.parameterTypes();
    }

    @Override
    public List<ResultColumn> resultColumns() {
      return List.of(new ResultColumn("QUERY PLAN", Type.TEXT));
    }
  }

  /** PREPARE. The session keeps this record for {@link BindContext#findPreparedStatement}. */
  record Prepare(
      String name,
      Statement statement,
      List<Type> statementParameterTypes,
      List<ResultColumn> statementColumns,
      Conventions conventions)
      implements BoundStatement {}

  /**
   * EXECUTE.
   *
   * @param statement a Select or a Modify
   * @param arguments constant expressions of exactly the parameter types of {@code statement}
   */
  record Execute(BoundStatement statement, List<Expression> arguments) implements BoundStatement {
    @Override
    public List<ResultColumn> resultColumns() {
      return statement.resultColumns();
    }
  }

  /**
   * OPTIMIZE.
   *
   * @param reclusteredRows null without FULL; otherwise a filtered scan, which is never run
   */
  record Optimize(
      TableDefinition table,
      boolean purge,
      LogicalStatement.@Nullable Query reclusteredRows,
      List<Type> parameterTypes)
      implements BoundStatement {}

  /**
   * ERASE.
   *
   * @param keys returns the distinct non-null keys, in the type of the table's erase key
   */
  record Erase(TableDefinition table, LogicalStatement.Query keys, List<Type> parameterTypes)
      implements BoundStatement {}

  /**
   * VACUUM.
   *
   * @param tables empty for all tables
   * @param retention null for the default
   * @param onlyDropped whether this is VACUUM DROPPED
   */
  record Vacuum(
      List<TableDefinition> tables,
      @Nullable Duration retention,
      boolean dryRun,
      boolean onlyDropped)
      implements BoundStatement {}

  /** ALTER SYSTEM. */
  record AlterSystem(Command.AlterSystem.Action action, int value) implements BoundStatement {}

  /** Transaction control, SET, RESET, SHOW, DISCARD or DEALLOCATE, as parsed. */
  record Session(SessionCommand command) implements BoundStatement {}

  private static List<ResultColumn> describeColumns(List<String> names, List<Variable> variables) {
    return IntStream.range(0, names.size())
        .mapToObj(index -> new ResultColumn(names.get(index), variables.get(index).type()))
        .toList();
  }

  /** FORGET FILES. {@code location} is that of a file or a directory. */
  record ForgetFiles(String location) implements BoundStatement {}
}
