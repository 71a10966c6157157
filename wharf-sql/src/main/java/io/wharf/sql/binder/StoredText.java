package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.resolution.Coercions;
import io.wharf.text.ArrayText;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the SQL text of a view or a default so that it means the same in every session. It
 * observes the binding of that text, then adds schema names, and replaces each literal that depends
 * on the time zone, DateStyle, the search path or the clock by its value. Not thread-safe.
 */
final class StoredText {
  /**
   * A string literal, or its element {@code elementIndex} if it is an array that the binder split.
   */
  private record Occurrence(Expr.Literal literal, int elementIndex) {}

  private record Edit(int length, String replacement) {}

  private static final int WHOLE_LITERAL = -1;

  /** The text of each kind starts with the text of the kinds before it. */
  private static final List<TypeKind> WIDENING_KINDS =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final BindContext context;
  private final RelationResolver relations;

  /**
   * Reads the dates and times of a text that was stored or prepared under other settings. Its other
   * literals, such as 'now', are left to each use. Null for a text of the current statement.
   */
  private final @Nullable TextCodec originalCodec;

  /** A conversion keeps the literal's {@link Value} object, which so identifies it. */
  private final IdentityHashMap<Value, Occurrence> occurrences = new IdentityHashMap<>();

  /** The index in {@link #WIDENING_KINDS}, or -1, of the type as which a literal was evaluated. */
  private final IdentityHashMap<Value, Integer> evaluatedRanks = new IdentityHashMap<>();

  private final Set<Value> textValues = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The comparisons of two strings that are both constants. */
  private final Set<Expression.Comparison> textComparisons =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Value, Value> evaluatedValues = new IdentityHashMap<>();
  private final Map<Expr.Literal, String> evaluatedTexts = new HashMap<>();

  private boolean evaluatesDateTimes = true;

  StoredText(BindContext context, RelationResolver relations, @Nullable TextCodec originalCodec) {
    this.originalCodec = originalCodec;
    this.context = context;
    this.relations = relations;
  }

  /** Leaves the literals of dates and times as they are written, to be read at each use. */
  void keepDateTimeLiterals() {
    evaluatesDateTimes = false;
  }

  void observeBinding(Expr expression, Expression bound) {
    if (bound instanceof Constant constant && constant.value() instanceof Value.BytesValue value) {
      if (expression instanceof Expr.Literal literal) {
        observeLiteral(value, literal, WHOLE_LITERAL);
      } else {
        // As in PostgreSQL, 'now'::text is converted at each use.
        occurrences.remove(value);
      }
    }
    if (expression instanceof Expr.Cast(Expr.Literal literal, TypeName type, _)
        && type.name().equals("regclass")
        && originalCodec == null
        && relations.isInStatementText()
        && literal.kind() == Expr.LiteralKind.STRING
        && !literal.text().matches("\\d+")) {
      QualifiedName name = Parser.parseName(literal.text());
      String schemaName =
          relations
              .bindWithoutRecording(() -> relations.resolveRelation(name, context.getCatalog()))
              .schemaName();
      evaluatedTexts.put(literal, quoteIdentifier(schemaName) + "." + quoteIdentifier(name.name()));
    }
    observeConversions(bound);
  }

  private static String quoteIdentifier(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }

  void observeLiteral(Value value, Expr.Literal literal, int elementIndex) {
    if (relations.isInStatementText() && !value.isNull()) {
      occurrences.put(value, new Occurrence(literal, elementIndex));
    }
  }

  void observeConversions(Expression expression) {
    if (expression instanceof Expression.Cast(Constant(_, Value value), Type type, _)
        && Coercions.isDateTime(type)) {
      observeDateTime(value, type);
    } else if (expression instanceof Constant(Type type, Value value) && type.isString()) {
      textValues.add(value);
    } else if (expression instanceof Expression.Comparison comparison
        && comparison.left() instanceof Constant left
        && comparison.right() instanceof Constant
        && left.type().isString()) {
      textComparisons.add(comparison);
    } else {
      Expressions.getChildren(expression).forEach(this::observeConversions);
    }
  }

  /** BETWEEN and row comparisons may read one literal as several types. The widest is stored. */
  private void observeDateTime(Value value, Type type) {
    int rank = WIDENING_KINDS.indexOf(type.kind());
    if (!evaluatesDateTimes
        || (originalCodec != null && Coercions.isRelativeDate(value.toString()))
        || rank <= evaluatedRanks.getOrDefault(value, Integer.MIN_VALUE)
        || !(occurrences.get(value)
            instanceof Occurrence(Expr.Literal literal, int elementIndex))) {
      return;
    }
    evaluatedRanks.put(value, rank);
    String text =
        type.kind() == TypeKind.TIMESTAMPTZ
            ? formatInstant(value)
            : new TextCodec(ZoneOffset.UTC).format(type, evaluateLiteral(value, type));
    if (rank > 0) {
      text = restoreEndOfDay(text, value);
    }
    evaluatedValues.put(value, Value.of(text));
    if (elementIndex != WHOLE_LITERAL) {
      List<@Nullable String> elements =
          ArrayText.parse(evaluatedTexts.getOrDefault(literal, literal.text()));
      elements.set(elementIndex, text);
      text = ArrayText.format(elements);
    }
    evaluatedTexts.put(literal, text);
  }

  /** Keeps the local time of {@code literal}, which a date or a timestamp reads without offset. */
  private String formatInstant(Value literal) {
    Value.LongValue instant = (Value.LongValue) evaluateLiteral(literal, Type.TIMESTAMPTZ);
    Value.LongValue local = (Value.LongValue) evaluateLiteral(literal, Type.TIMESTAMP);
    long offsetSeconds = TimeUnit.MICROSECONDS.toSeconds(local.value() - instant.value());
    return new TextCodec(ZoneOffset.ofTotalSeconds((int) offsetSeconds))
        .format(Type.TIMESTAMPTZ, instant);
  }

  /**
   * Spells the timestamp {@code text} with 24:00 if {@code literal}, as a date, is the day before.
   */
  private String restoreEndOfDay(String text, Value literal) {
    if (!text.contains(" 00:00:00") || text.contains(" 00:00:00.")) {
      return text;
    }
    long date = ((Value.LongValue) evaluateLiteral(literal, Type.DATE)).value();
    TextCodec codec = new TextCodec(ZoneOffset.UTC);
    return text.replace(
        codec.format(Type.DATE, Value.of(date + 1)) + " 00:00:00",
        codec.format(Type.DATE, Value.of(date)) + " 24:00:00");
  }

  private Value evaluateLiteral(Value literal, Type type) {
    return originalCodec != null
        ? originalCodec.parse(type, literal.toString())
        : context
            .getConstantEvaluator()
            .evaluate(new Expression.Cast(new Constant(Type.TEXT, literal), type, true));
  }

  /** Returns texts that mean the same in every session, for the literals that need one. */
  Map<Expr.Literal, String> getEvaluatedTexts() {
    requireUnchangedStrings();
    return evaluatedTexts;
  }

  /**
   * Throws 0A000 if the evaluated text of a literal may change a result that reads it as a string.
   */
  private void requireUnchangedStrings() {
    if (evaluatedValues.keySet().stream().anyMatch(textValues::contains)
        || textComparisons.stream().anyMatch(this::changesResult)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a view, a default or a prepared statement cannot read one literal both as a date or time and as text: cast the literal");
    }
  }

  private boolean changesResult(Expression.Comparison comparison) {
    Expression rewritten =
        Expressions.mapChildren(
            comparison,
            operand ->
                operand instanceof Constant(Type type, Value value)
                    ? new Constant(type, evaluatedValues.getOrDefault(value, value))
                    : operand);
    ConstantEvaluator evaluator = context.getConstantEvaluator();
    return !rewritten.equals(comparison)
        && !evaluator.evaluate(rewritten).equals(evaluator.evaluate(comparison));
  }

  /** Returns the form to store of {@code text}, which has been bound. */
  String rewrite(String text, boolean allowsTemporaryRelations) {
    if (originalCodec == null) {
      requireUnchangedStrings();
    }
    Map<Integer, Edit> editsByOffset = new TreeMap<>(Comparator.reverseOrder());
    evaluatedTexts.forEach(
        (literal, value) -> {
          int offset = literal.position() - 1;
          editsByOffset.put(
              offset,
              new Edit(
                  Parser.measureFirstToken(text.substring(offset)),
                  "'" + value.replace("'", "''") + "'"));
        });
    for (RelationResolver.Reference reference : relations.getReferences()) {
      if (!allowsTemporaryRelations
          && reference.schemaName().equals(context.getTemporarySchemaName())) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a permanent view cannot use the temporary relation \"%s\": use CREATE TEMPORARY VIEW",
            reference.name());
      }
      if (reference.name().schemaName() == null) {
        editsByOffset.put(
            reference.name().position() - 1,
            new Edit(0, quoteIdentifier(reference.schemaName()) + "."));
      }
    }
    StringBuilder result = new StringBuilder(text);
    editsByOffset.forEach(
        (offset, edit) -> result.replace(offset, offset + edit.length(), edit.replacement()));
    return result.toString();
  }
}
