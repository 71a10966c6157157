package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.ExpressionGenerator;
import io.wharf.tests.differential.SqlType;
import io.wharf.tests.differential.Table;
import io.wharf.tests.differential.Templates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fills in a statement of a fixed shape. In a shape, {@code $A} and {@code $B} are the relations
 * with the aliases {@code a} and {@code b}. These parts take the alias as a suffix, as in {@code
 * $KEY_a}, and have one value throughout a statement:
 *
 * <ul>
 *   <li>{@code $KEY}: a column, and {@code $KEYS}: several
 *   <li>{@code $CALLS}: aggregate calls
 *   <li>{@code $FILTER}: a predicate, and {@code $LOOKUP}: one that selects a few keys
 *   <li>{@code $MATCH}: an equality with a column of {@code b}
 * </ul>
 *
 * The placeholders of {@link Templates} become constants.
 */
final class ShapeExpander {
  private static final Pattern PART = Pattern.compile("\\$([A-Z]+)_([ab])");

  private ShapeExpander() {}

  /** Expands a random line of {@code shapes}. */
  static String expandAny(ScriptBuilder script, String shapes, String relation) {
    Choices choices = script.choices;
    String shape =
        Templates.expandTemplate(
            choices.pickElement(shapes.lines().toList()),
            choices,
            SqlType.INTEGER,
            SqlType.INTEGER,
            script.queries.expressions::generateConstant);
    Map<String, String> parts = new HashMap<>();
    return PART.matcher(
            shape.replace("$A", relation + " a").replace("$B", script.pickTable().name + " b"))
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    parts.computeIfAbsent(
                        match.group(), _ -> generatePart(script, match.group(1), match.group(2)))));
  }

  private static String generatePart(ScriptBuilder script, String name, String alias) {
    Choices choices = script.choices;
    ExpressionGenerator expressions = script.queries.expressions;
    List<Column> columns = Column.qualifyAll(alias, Table.COLUMNS);
    return switch (name) {
      case "KEY" -> alias + "." + script.pickKeyColumn().sql();
      case "KEYS" ->
          Column.formatList(
              Column.qualifyAll(
                  alias, choices.generateList(4, script::pickColumn).stream().distinct().toList()));
      case "CALLS" ->
          String.join(", ", choices.generateList(3, () -> generateCall(script, columns)));
      case "FILTER" -> choices.nextChance(30) ? "true" : expressions.generatePredicate(columns, 0);
      case "LOOKUP" -> {
        Column key = script.pickColumn();
        yield "%s.%s IN (%s)"
            .formatted(
                alias,
                key.sql(),
                String.join(
                    ", ", choices.generateList(2, () -> expressions.generateConstant(key.type()))));
      }
      case "MATCH" -> {
        Column key = script.pickColumn();
        yield "%s.%s = b.%c"
            .formatted(alias, key.sql(), expressions.pickFamilyMember(key.type()).letter);
      }
      default -> throw new IllegalArgumentException("unknown part $" + name);
    };
  }

  /** Favors the calls from which caches can subtract deleted rows. */
  private static String generateCall(ScriptBuilder script, List<Column> columns) {
    List<String> templates = Templates.AGGREGATES.get(script.choices.pickType());
    return script.queries.expressions.generateAggregate(
        templates.isEmpty() || script.choices.nextChance(60)
            ? List.of("count(*)", "count({=})", "sum({silnw})")
            : templates,
        columns);
  }
}
