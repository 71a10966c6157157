package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Binds {@code read_parquet}, {@code read_csv} and COPY TO. */
final class FilesBinder {
  private static final String PARTITION_OPTION = "partition_by";

  private FilesBinder() {}

  static FromBinder.Source bind(FromItem.Files files, BindState state) {
    if (!state.executes() || !state.getRelations().isInStatementText()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a view or a policy cannot use %s, because its columns would depend on the files: use CREATE TABLE AS",
          files.functionName());
    }
    state.markSessionDependent();
    List<ResultColumn> declaredColumns = new ArrayList<>();
    for (TypeName type : files.columnTypes()) {
      declaredColumns.add(
          new ResultColumn(
              requireNonNull(files.alias()).columnNames().get(declaredColumns.size()),
              TypeResolver.resolveType(type)));
    }
    Catalog.External source =
        state.getContext().openFiles(files.pattern(), files.options(), declaredColumns);
    List<String> names = Lists.mapAll(source.columns(), ResultColumn::name);
    if (names.size() > Parser.MAX_COLUMN_COUNT) {
      throw WharfException.format(
          SqlState.TOO_MANY_COLUMNS,
          "\"%s\" has %d columns, more than the limit of %d",
          files.pattern(),
          names.size(),
          Parser.MAX_COLUMN_COUNT);
    }
    DefinitionBinder.checkDistinctNames(names);
    PlanNode input =
        RelationBinder.createExternalInput(
            source.sourceName(), source.columns(), true, source.estimatedRowCount(), state);
    List<Expression> values =
        state.getInt96Columns().bindColumns(input.outputs(), source.int96ColumnNames());
    BoundQuery rows = new BoundQuery(input, NamedValue.zip(names, values));
    if (!values.equals(input.outputs())) {
      rows = rows.project(state);
    }
    return new FromBinder.Source(
        rows.plan(), Namespace.of(null, files.functionName(), rows.columns(), files.alias()));
  }

  static BoundStatement bindCopyTo(Command.CopyTo copy, BindState state) {
    BoundStatement.Select select = Binder.bindSelect(copy.query(), state);
    state.getParameters().checkUnused();
    Map<String, String> options = new HashMap<>(copy.options());
    String partitionNames = options.remove(PARTITION_OPTION);
    String location = copy.location();
    if (location == null || !location.endsWith("/")) {
      if (partitionNames != null) {
        throw new WharfException(
            SqlState.INVALID_PARAMETER_VALUE,
            "PARTITION_BY needs a directory or an S3 prefix, which ends with /");
      }
      return new BoundStatement.CopyTo(select, location, options, List.of());
    }
    LogicalStatement.Query query = select.query();
    List<String> keyNames =
        partitionNames == null ? List.of() : List.of(partitionNames.split(",", -1));
    DefinitionBinder.checkDistinctNames(keyNames);
    List<Variable> keys = new ArrayList<>();
    for (String name : keyNames) {
      if (Collections.frequency(query.columnNames(), name) != 1) {
        throw WharfException.format(
            SqlState.UNDEFINED_COLUMN,
            "PARTITION_BY column \"%s\" must occur once in the exported columns",
            name);
      }
      Variable key = query.root().outputs().get(query.columnNames().indexOf(name));
      if (key.type().isNested()
          || key.type().isArray()
          || key.type().isJson()
          || key.type().hasUnequalEquivalents()) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "PARTITION_BY column \"%s\" cannot have the type %s: cast it to text",
            name,
            key.type());
      }
      keys.add(key);
    }
    if (keys.size() == query.columnNames().size()) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the export needs a column that is not in PARTITION_BY");
    }
    return new BoundStatement.CopyTo(select, location, options, keys);
  }
}
