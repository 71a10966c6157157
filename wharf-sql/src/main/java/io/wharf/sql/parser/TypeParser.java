package io.wharf.sql.parser;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.TypeName;
import io.wharf.text.IntervalParser;
import java.util.List;
import java.util.regex.Pattern;

/** Parses type names and typed literals. */
final class TypeParser {
  private static final List<String> INTERVAL_FIELDS =
      List.of("year", "month", "day", "hour", "minute", "second");
  private static final Pattern PLAIN_NUMBER = Pattern.compile("\\s*[-+]?[0-9]+(\\.[0-9]*)?\\s*");
  private static final List<String> INTERVAL_RANGES =
      List.of(
          "year to month",
          "day to hour",
          "day to minute",
          "day to second",
          "hour to minute",
          "hour to second",
          "minute to second");
  private static final Pattern TWO_PART_CLOCK = Pattern.compile("(?<![\\d:.])\\d++:\\d*+(?![:.])");
  private static final int MAX_REAL_BITS = 24;

  private final TokenStream tokens;

  TypeParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  TypeName parseType() {
    int position = tokens.peek().position();
    if ((tokens.isAt("row") || tokens.isAt("map") || tokens.isAt("array"))
        && tokens.peek(1).is("(")) {
      return parseNestedType(position);
    }
    tokens.accept("pg_catalog", ".");
    tokens.require(tokens.peek().isFunctionName());
    Token first = tokens.next();
    String name = first.kind() == Token.Kind.WORD ? parseKeywordType(first.text()) : first.text();
    List<Integer> modifiers =
        tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::expectInteger) : List.of();
    if (first.is("timestamp") || first.is("time")) {
      if (tokens.accept("with", "time")) {
        tokens.expect("zone");
        name += "tz";
      } else if (tokens.accept("without", "time")) {
        tokens.expect("zone");
      }
    } else if (first.is("float")) {
      name = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_BITS ? "float4" : "float8";
      modifiers = List.of();
    } else if (name.equals("bpchar") && !first.is("bpchar") && modifiers.isEmpty()) {
      modifiers = List.of(1);
    } else if (first.is("interval") && isAtIntervalField()) {
      throw tokens.createUnsupportedError("an interval type with fields");
    }
    boolean array = tokens.accept("[", "]") || tokens.accept("array");
    return new TypeName(name, modifiers, array, position, List.of());
  }

  private TypeName parseNestedType(int position) {
    String name = tokens.next().text();
    boolean isRow = name.equals("row");
    tokens.enterNesting();
    List<TypeName.Member> members =
        tokens.parseParenthesizedList(
            () -> new TypeName.Member(isRow ? tokens.expectLabel() : "", parseType()));
    tokens.exitNesting();
    tokens.require(isRow || members.size() == (name.equals("map") ? 2 : 1));
    return new TypeName(name, List.of(), tokens.accept("[", "]"), position, members);
  }

  private String parseKeywordType(String keyword) {
    return switch (keyword) {
      case "boolean" -> "bool";
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "decimal", "dec" -> "numeric";
      case "double" -> tokens.accept("precision") ? "float8" : keyword;
      case "char", "character", "nchar" -> tokens.accept("varying") ? "varchar" : "bpchar";
      default -> keyword;
    };
  }

  boolean isAtTypedLiteral() {
    Token first = tokens.peek();
    Token second = tokens.peek(1);
    if (second.kind() == Token.Kind.STRING) {
      return first.isIdentifier();
    }
    return first.kind() == Token.Kind.WORD
        && switch (first.text()) {
          case "timestamp", "time" ->
              second.is("(")
                  || ((second.is("with") || second.is("without")) && tokens.peek(2).is("time"));
          case "double" -> second.is("precision");
          case "char", "character" -> second.is("varying") || second.is("(");
          case "varchar", "numeric", "decimal" -> second.is("(");
          default -> false;
        };
  }

  Expr parseTypedLiteral() {
    TypeName type = parseType();
    int position = tokens.peek().position();
    String text = tokens.expectString();
    if (type.name().equals("interval") && isAtIntervalField()) {
      return parseIntervalFields(text, type, position);
    }
    if (type.name().equals("bpchar") && type.modifiers().equals(List.of(1))) {
      type = new TypeName("bpchar", List.of(), false, type.position(), List.of());
    }
    return createCast(text, type, position);
  }

  /** The last field is the unit of a number without one, and smaller fields are truncated. */
  private Expr parseIntervalFields(String text, TypeName type, int position) {
    String firstField = tokens.next().text();
    String lastField = firstField;
    if (tokens.accept("to")) {
      tokens.require(
          isAtIntervalField()
              && INTERVAL_RANGES.contains(firstField + " to " + tokens.peek().text()));
      lastField = tokens.next().text();
    }
    boolean plainNumber = PLAIN_NUMBER.matcher(text).matches();
    // With a fraction, a clock time of two parts is minutes and seconds.
    String fields =
        firstField.equals("minute") && lastField.equals("second")
            ? TWO_PART_CLOCK.matcher(text).replaceFirst("$0.0")
            : text;
    Expr interval = createCast(IntervalParser.applyDefaultUnit(fields, lastField), type, position);
    if (lastField.equals("second") || (plainNumber && !text.contains("."))) {
      return interval;
    }
    Expr unit = new Expr.Literal(Expr.LiteralKind.STRING, lastField, position);
    Expr truncated = Expr.FunctionCall.ofScalar("date_trunc", List.of(unit, interval), position);
    return new Expr.Cast(truncated, type, position);
  }

  private boolean isAtIntervalField() {
    return tokens.isAt(Token.Kind.WORD) && INTERVAL_FIELDS.contains(tokens.peek().text());
  }

  private static Expr createCast(String text, TypeName type, int position) {
    return new Expr.Cast(
        new Expr.Literal(Expr.LiteralKind.STRING, text, position), type, type.position());
  }
}
