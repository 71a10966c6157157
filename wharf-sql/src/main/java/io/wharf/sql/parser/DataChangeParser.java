package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.DataChange.MatchKind;
import io.wharf.sql.ast.DataChange.SetClause;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Query.CommonTable;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.ast.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE and MERGE. */
final class DataChangeParser {
  private final TokenStream tokens;
  private final QueryParser queries;
  private final ExpressionParser expressions;
  private final FromParser fromItems;

  DataChangeParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.expressions = queries.getExpressionParser();
    this.fromItems = queries.getFromParser();
  }

  /** Parses a query or a DML statement, either of which may start with WITH. */
  Statement parseQueryOrDataChange() {
    List<CommonTable> with = new ArrayList<>();
    List<Command.CommonChange> changes = new ArrayList<>();
    if (tokens.accept("with")) {
      boolean recursive = tokens.accept("recursive");
      Set<String> names = new HashSet<>();
      do {
        QueryParser.EntryHeader header = queries.parseEntryHeader();
        if (!names.add(header.name())) {
          throw WharfException.format(
                  SqlState.DUPLICATE_ALIAS,
                  "WITH query name \"%s\" specified more than once",
                  header.name())
              .withPosition(header.position());
        }
        Statement entry = expressions.getCollations().parseRelation(this::parseEntryStatement);
        if (entry instanceof DataChange change) {
          if (recursive) {
            throw tokens.createUnsupportedError("a data-modifying statement in WITH RECURSIVE");
          }
          changes.add(
              new Command.CommonChange(
                  List.copyOf(with), header.name(), header.columnNames(), change));
          with.clear();
        } else {
          with.add(queries.finishCommonTable(header, (Query) entry, recursive));
        }
      } while (tokens.accept(","));
    }
    Statement main = parseStatementAfter(List.copyOf(with));
    return changes.isEmpty() ? main : new Command.ModifyingWith(List.copyOf(changes), main);
  }

  private Statement parseEntryStatement() {
    tokens.expect("(");
    Statement statement = parseStatementAfter(queries.parseWithClause());
    tokens.expect(")");
    return statement;
  }

  private Statement parseStatementAfter(List<CommonTable> with) {
    return queries.isAtDataChange() ? parseDataChange(with) : queries.parseQueryAfter(with);
  }

  private DataChange parseDataChange(List<CommonTable> with) {
    return switch (tokens.next().text()) {
      case "insert" -> parseInsert(with);
      case "update" -> parseUpdate(with);
      case "delete" -> parseDelete(with);
      default -> parseMerge(with);
    };
  }

  private DataChange parseInsert(List<CommonTable> with) {
    tokens.expect("into");
    FromItem.Named target = parseTarget(false);
    boolean parenthesizedQuery =
        tokens.peek(1).is("(") || QueryParser.startsQuery(tokens.peek(1), tokens.peek(2));
    List<String> columnNames = parenthesizedQuery ? List.of() : tokens.parseColumnNames();
    tokens.refuse("overriding", "OVERRIDING");
    Query source =
        columnNames.isEmpty() && tokens.accept("default", "values")
            ? Query.ofBody(new Query.ValuesList(List.of(List.of())))
            : queries.parseQuery();
    DataChange.OnConflict onConflict = tokens.accept("on") ? parseOnConflict() : null;
    return new DataChange.Insert(with, target, columnNames, source, onConflict, parseReturning());
  }

  private DataChange.OnConflict parseOnConflict() {
    tokens.expect("conflict");
    String constraintName = tokens.accept("on", "constraint") ? tokens.expectIdentifier() : null;
    List<String> columnNames =
        constraintName == null && tokens.isAt("(")
            ? tokens.parseParenthesizedList(this::parseConflictColumn)
            : List.of();
    Expr indexPredicate = columnNames.isEmpty() ? null : expressions.parseClause("where");
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new DataChange.OnConflict(
          columnNames, indexPredicate, constraintName, List.of(), null);
    }
    if (tokens.isAt("update") && columnNames.isEmpty() && constraintName == null) {
      throw tokens.createError(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires a column list or a constraint name");
    }
    tokens.expect("update");
    return new DataChange.OnConflict(
        columnNames,
        indexPredicate,
        constraintName,
        parseAssignments(),
        expressions.parseClause("where"));
  }

  private String parseConflictColumn() {
    if (expressions.parseExpression() instanceof Expr.ColumnReference column
        && column.qualifiers().isEmpty()) {
      return column.name();
    }
    throw tokens.createError(
        SqlState.INVALID_COLUMN_REFERENCE,
        "the ON CONFLICT target is an expression, but a unique key has only columns");
  }

  private DataChange parseUpdate(List<CommonTable> with) {
    FromItem.Named target = parseTarget(true);
    List<SetClause> assignments = parseAssignments();
    List<FromItem> from = fromItems.parseFromClause("from");
    return new DataChange.Update(with, target, assignments, from, parseWhere(), parseReturning());
  }

  private DataChange parseDelete(List<CommonTable> with) {
    tokens.expect("from");
    FromItem.Named target = parseTarget(true);
    List<FromItem> using = fromItems.parseFromClause("using");
    return new DataChange.Delete(with, target, using, parseWhere(), parseReturning());
  }

  private DataChange parseMerge(List<CommonTable> with) {
    tokens.expect("into");
    FromItem.Named target = parseTarget(true);
    tokens.expect("using");
    FromItem source = fromItems.parseFromItem();
    tokens.expect("on");
    Expr condition = expressions.parseExpression();
    List<DataChange.MergeClause> clauses = new ArrayList<>();
    do {
      MatchKind kind = parseMatchKind();
      Expr clauseCondition = expressions.parseClause("and");
      clauses.add(new DataChange.MergeClause(kind, clauseCondition, parseMergeAction(kind)));
    } while (tokens.isAt("when"));
    return new DataChange.Merge(with, target, source, condition, clauses, parseReturning());
  }

  private MatchKind parseMatchKind() {
    tokens.expect("when");
    if (tokens.accept("matched")) {
      return MatchKind.MATCHED;
    }
    tokens.expect("not", "matched");
    if (tokens.accept("by", "source")) {
      return MatchKind.NOT_MATCHED_BY_SOURCE;
    }
    tokens.accept("by", "target");
    return MatchKind.NOT_MATCHED_BY_TARGET;
  }

  private DataChange.MergeAction parseMergeAction(MatchKind kind) {
    tokens.expect("then");
    if (tokens.accept("do", "nothing")) {
      return new DataChange.NoAction();
    }
    if (kind == MatchKind.NOT_MATCHED_BY_TARGET) {
      tokens.expect("insert");
      if (tokens.accept("default", "values")) {
        return new DataChange.InsertAction(List.of(), List.of());
      }
      List<String> columnNames = tokens.parseColumnNames();
      tokens.refuse("overriding", "OVERRIDING");
      tokens.expect("values");
      return new DataChange.InsertAction(
          columnNames, tokens.parseParenthesizedList(expressions::parseExpression));
    }
    if (tokens.accept("delete")) {
      return new DataChange.DeleteAction();
    }
    tokens.expect("update");
    return new DataChange.UpdateAction(parseAssignments());
  }

  private FromItem.Named parseTarget(boolean allowsBareAlias) {
    tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    boolean hasAlias =
        tokens.accept("as")
            || (allowsBareAlias && tokens.peek().isIdentifier() && !tokens.isAt("set"));
    return new FromItem.Named(
        name, null, hasAlias ? new FromItem.Alias(tokens.expectIdentifier(), List.of()) : null);
  }

  private List<SetClause> parseAssignments() {
    tokens.expect("set");
    return tokens.parseList(this::parseAssignment);
  }

  private SetClause parseAssignment() {
    boolean parenthesized = tokens.isAt("(");
    List<String> columnNames =
        parenthesized ? tokens.parseColumnNames() : List.of(tokens.expectIdentifier());
    tokens.refuse("[", "an assignment to an element");
    if (tokens.isAt(".")) {
      throw tokens.createError(
          SqlState.UNDEFINED_COLUMN,
          "SET target columns cannot be qualified with the relation name");
    }
    tokens.expect("=");
    return new SetClause(columnNames, parenthesized, expressions.parseExpression());
  }

  /** Returns null without a WHERE clause. */
  private @Nullable Expr parseWhere() {
    if (tokens.isAt("where", "current") && tokens.peek(2).is("of")) {
      throw tokens.createUnsupportedError("WHERE CURRENT OF");
    }
    return expressions.parseClause("where");
  }

  private List<SelectItem> parseReturning() {
    return tokens.accept("returning") ? queries.parseSelectItems() : List.of();
  }
}
