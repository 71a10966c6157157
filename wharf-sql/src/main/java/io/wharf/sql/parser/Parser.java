package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses SQL text, in time and memory linear in its length. */
public final class Parser {
  /** The most columns of a table, a select list or a grouping set. */
  public static final int MAX_COLUMN_COUNT = 1600;

  private static final int MAX_TEXT_LENGTH = 64 << 20;
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Keywords.splitWords(
          """
          call checkpoint cluster do import listen load lock notify reindex security""");

  private final TokenStream tokens;
  private final QueryParser queries;

  private Parser(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "statement text has %d characters, more than the limit of %d",
          text.length(),
          MAX_TEXT_LENGTH);
    }
    this.tokens = new TokenStream(text);
    this.queries = new QueryParser(tokens);
  }

  /** Returns the non-empty statements of {@code text}, which semicolons separate. */
  public static List<Statement> parse(String text) {
    return parseWithSources(text).stream().map(SourceStatement::statement).toList();
  }

  /** Like {@link #parse}, but keeps the text of each statement. */
  public static List<SourceStatement> parseWithSources(String text) {
    return new Parser(text).parseStatements();
  }

  /** Parses the name of a table, as {@code table_changes} takes it. */
  public static QualifiedName parseName(String text) {
    Parser parser = new Parser(text);
    return parser.requireEnd(parser.tokens.parseQualifiedName());
  }

  /** Parses the stored text of a view. */
  public static Query parseQuery(String text) {
    Parser parser = new Parser(text);
    return parser.requireEnd(parser.queries.parseQuery());
  }

  /** Parses comma-separated expressions: a column default, or the value of a table option. */
  public static List<Expr> parseExpressions(String text) {
    Parser parser = new Parser(text);
    return parser.requireEnd(parser.queries.getExpressionParser().parseExpressions());
  }

  private <T> T requireEnd(T result) {
    tokens.require(tokens.isAt(Token.Kind.END));
    return result;
  }

  private List<SourceStatement> parseStatements() {
    List<SourceStatement> statements = new ArrayList<>();
    do {
      if (!tokens.isAtStatementEnd()) {
        Token first = tokens.peek();
        queries.getExpressionParser().getCollations().startStatement();
        statements.add(new SourceStatement(parseStatement(), tokens.getTextFrom(first), null));
      }
    } while (tokens.accept(";"));
    return requireEnd(statements);
  }

  private Statement parseStatement() {
    Token first = tokens.peek();
    if (first.isKeywordIn(UNSUPPORTED_STATEMENTS)) {
      throw tokens.createUnsupportedError(tokens.describeCommand());
    }
    if (first.isKeywordIn(SessionCommandParser.KEYWORDS)) {
      return new SessionCommandParser(tokens).parseSessionCommand();
    }
    if (EraseParser.startsCommand(tokens)) {
      return new EraseParser(tokens, queries).parseCommand();
    }
    if (PolicyParser.startsCommand(tokens)) {
      return new PolicyParser(tokens, queries.getExpressionParser()).parseCommand();
    }
    if (AccessParser.startsCommand(tokens)) {
      return new AccessParser(tokens).parseCommand();
    }
    return switch (first.kind() == Token.Kind.WORD ? first.text() : "") {
      case "create" -> new DefinitionParser(tokens, queries).parseCreate();
      case "drop" -> new DefinitionParser(tokens, queries).parseDrop();
      case "alter" -> new DefinitionParser(tokens, queries).parseAlter();
      case "refresh" -> new DefinitionParser(tokens, queries).parseRefresh();
      case "comment" -> new CommentParser(tokens).parseComment();
      case "declare" -> new CursorParser(tokens, queries).parseDeclare();
      case "fetch", "move" -> new CursorParser(tokens, queries).parseFetch();
      case "copy" -> new CopyParser(tokens, queries).parseCopy();
      case "explain" -> parseExplain();
      case "prepare" -> parsePrepare();
      case "execute" -> parseExecute();
      case "truncate" -> parseTruncate();
      case "vacuum" -> parseVacuum();
      case "forget" -> {
        tokens.next();
        tokens.expect("files");
        yield new Command.ForgetFiles(tokens.expectLocation());
      }
      case "optimize" -> {
        tokens.next();
        tokens.accept("table");
        QualifiedName table = tokens.parseQualifiedName();
        yield tokens.accept("full")
            ? new Command.Optimize(
                table, false, true, queries.getExpressionParser().parseClause("where"))
            : new Command.Optimize(table, tokens.accept("purge"), false, null);
      }

      case "restore" -> parseRestore();
      case "revert" -> parseRevert();
      case "analyze", "analyse" -> {
        tokens.next();
        tokens.accept("verbose");
        yield new Command.Analyze(
            tokens.isAtStatementEnd() ? List.of() : tokens.parseList(this::parseMaintenanceTarget));
      }
      default -> new DataChangeParser(tokens, queries).parseQueryOrDataChange();
    };
  }

  private Command parseExplain() {
    tokens.expect("explain");
    boolean analyze;
    if (tokens.isAt("(")
        && tokens.peek(1).isLabel()
        && !QueryParser.startsQuery(tokens.peek(1), tokens.peek(2))) {
      analyze = tokens.parseParenthesizedList(this::parseExplainOption).contains(true);
    } else {
      analyze = tokens.acceptEither("analyze", "analyse");
      tokens.accept("verbose");
    }
    if (tokens.isAt("execute")) {
      return new Command.Explain(parseExecute(), analyze);
    }
    if (tokens.isAt("create")) {
      Definition definition = new DefinitionParser(tokens, queries).parseCreate();
      tokens.require(definition instanceof Definition.CreateTableAs);
      return new Command.Explain(definition, analyze);
    }
    return new Command.Explain(
        new DataChangeParser(tokens, queries).parseQueryOrDataChange(), analyze);
  }

  /** Returns whether the option enables ANALYZE. The others that are accepted have no effect. */
  private boolean parseExplainOption() {
    String name = tokens.expectLabel();
    String value =
        tokens.isAt(",") || tokens.isAt(")")
            ? "true"
            : tokens.expectOptionValue().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "analyze", "analyse" -> {
        tokens.require(value.matches("true|on|1|false|off|0"));
        yield value.matches("true|on|1");
      }
      case "verbose", "costs", "settings", "buffers", "wal", "timing", "summary", "memory" -> false;
      case "format" -> {
        if (!value.equals("text")) {
          throw tokens.createUnsupportedError("EXPLAIN format \"" + value + "\"");
        }
        yield false;
      }
      default ->
          throw tokens.createError(
              SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + name + "\"");
    };
  }

  private Command parsePrepare() {
    tokens.expect("prepare");
    tokens.refuse("transaction", "two-phase commit");
    String name = tokens.expectIdentifier();
    List<TypeName> types =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(new TypeParser(tokens)::parseType)
            : List.of();
    tokens.expect("as");
    return new Command.Prepare(
        name, types, new DataChangeParser(tokens, queries).parseQueryOrDataChange());
  }

  private Command parseExecute() {
    tokens.expect("execute");
    String name = tokens.expectIdentifier();
    return new Command.Execute(
        name,
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(queries.getExpressionParser()::parseExpression)
            : List.of());
  }

  private Command parseRestore() {
    tokens.expect("restore");
    tokens.accept("table");
    QualifiedName table = tokens.parseQualifiedName();
    tokens.expect("to");
    boolean byTimestamp = tokens.accept("timestamp");
    tokens.require(byTimestamp || tokens.accept("version"));
    tokens.expect("as", "of");
    return new Command.Restore(
        table, new FromItem.AsOf(byTimestamp, queries.getExpressionParser().parseExpression()));
  }

  private Command parseRevert() {
    tokens.expect("revert");
    tokens.accept("table");
    QualifiedName table = tokens.parseQualifiedName();
    tokens.expect("version");
    return new Command.Revert(
        table,
        queries.getExpressionParser().parseExpression(),
        tokens.accept("with") ? new DefinitionParser(tokens, queries).parseOptions() : Map.of());
  }

  private Command parseTruncate() {
    tokens.expect("truncate");
    tokens.accept("table");
    tokens.accept("only");
    List<QualifiedName> tables = tokens.parseList(tokens::parseQualifiedName);
    if (tokens.acceptEither("restart", "continue")) {
      tokens.expect("identity");
    }
    tokens.acceptEither("cascade", "restrict");
    return new Command.Truncate(tables);
  }

  private Command parseVacuum() {
    tokens.expect("vacuum");
    if (tokens.accept("dropped")) {
      return new Command.Vacuum(List.of(), null, false, true);
    }
    tokens.refuse("full", "VACUUM FULL (use OPTIMIZE)");
    tokens.refuse("(", "a VACUUM option list");
    tokens.accept("verbose");
    tokens.acceptEither("analyze", "analyse");
    boolean allTables =
        tokens.isAtStatementEnd()
            || tokens.isAt("dry", "run")
            || (tokens.isAt("retain") && tokens.peek(1).kind() == Token.Kind.STRING)
            || tokens.isAt("retain", "interval");
    List<QualifiedName> tables =
        allTables ? List.of() : tokens.parseList(this::parseMaintenanceTarget);
    Expr retention = queries.getExpressionParser().parseClause("retain");
    return new Command.Vacuum(tables, retention, tokens.accept("dry", "run"), false);
  }

  /** Parses a table name, and ignores a column list: statistics cover all columns. */
  private QualifiedName parseMaintenanceTarget() {
    QualifiedName table = tokens.parseQualifiedName();
    List<String> _ = tokens.parseColumnNames();
    return table;
  }

  /** Returns the length of {@code text} up to the end of its first token. */
  public static int measureFirstToken(String text) {
    return new Lexer(text).readToken().end();
  }
}
