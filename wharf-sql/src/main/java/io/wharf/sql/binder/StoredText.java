package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.resolution.Coercions;
import io.wharf.text.ArrayText;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  private final BindContext context;
  private final RelationResolver relations;

  /**
   * Whether the text is already stored, without its session's settings. Its dates and times are
   * then read in UTC, and its other literals, such as 'now', are left to each use.
   */
  private final boolean migrates;

  /** A conversion keeps the literal's {@link Value} object, which so identifies it. */
  private final IdentityHashMap<Value, Occurrence> unconverted = new IdentityHashMap<>();

  private final Map<Expr.Literal, String> evaluatedTexts = new HashMap<>();

  StoredText(BindContext context, RelationResolver relations, boolean migrates) {
    this.migrates = migrates;
    this.context = context;
    this.relations = relations;
  }

  void observeBinding(Expr expression, Expression bound) {
    if (bound instanceof Constant constant && constant.value() instanceof Value.BytesValue value) {
      if (expression instanceof Expr.Literal literal) {
        observeLiteral(value, literal, WHOLE_LITERAL);
      } else {
        // As in PostgreSQL, 'now'::text is converted at each use.
        unconverted.remove(value);
      }
    }
    if (expression instanceof Expr.Cast(Expr.Literal literal, TypeName type, _)
        && type.name().equals("regclass")
        && !migrates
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
      unconverted.put(value, new Occurrence(literal, elementIndex));
    }
  }

  void observeConversions(Expression expression) {
    if (expression instanceof Expression.Cast(Constant(_, Value value), Type type, _)
        && Coercions.isDateTime(type)
        && !(migrates && Coercions.isRelativeDate(value.toString()))
        && unconverted.remove(value)
            instanceof Occurrence(Expr.Literal literal, int elementIndex)) {
      TextCodec codec = new TextCodec(ZoneOffset.UTC);
      String text =
          codec.format(
              type,
              migrates
                  ? codec.parse(type, value.toString())
                  : context.getConstantEvaluator().evaluate(expression));
      if (elementIndex != WHOLE_LITERAL) {
        List<@Nullable String> elements =
            ArrayText.parse(evaluatedTexts.getOrDefault(literal, literal.text()));
        elements.set(elementIndex, text);
        text = ArrayText.format(elements);
      }
      evaluatedTexts.put(literal, text);
    }
    Expressions.getChildren(expression).forEach(this::observeConversions);
  }

  /** Returns the form to store of {@code text}, which has been bound. */
  String rewrite(String text, boolean allowsTemporaryRelations) {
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
