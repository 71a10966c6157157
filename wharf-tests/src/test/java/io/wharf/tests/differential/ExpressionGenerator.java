package io.wharf.tests.differential;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates expressions that cannot fail, and whose value does not depend on the plan. */
public final class ExpressionGenerator {
  private static final Pattern REPLACEABLE_CONSTANT =
      Pattern.compile("(?<!LIMIT |OFFSET )«(.).*?»");

  private final Choices choices;
  private final QueryGenerator queries;

  ExpressionGenerator(Choices choices, QueryGenerator queries) {
    this.choices = choices;
    this.queries = queries;
  }

  /** Gives {@code percent} of the constants in {@code sql} another value of their type. */
  public static String replaceConstants(String sql, Choices choices, int percent) {
    return REPLACEABLE_CONSTANT
        .matcher(sql)
        .replaceAll(
            match -> {
              SqlType type = SqlType.fromLetter(match.group(1).charAt(0));
              return Matcher.quoteReplacement(
                  choices.nextChance(percent)
                      ? type.formatConstant(choices.pickElement(type.listOrdinaryValues()))
                      : match.group());
            });
  }

  /** Subqueries nest at most {@code depth} levels. */
  public String generateExpression(SqlType type, List<Column> scope, int depth) {
    return generateNested(type, scope, choices.nextInt(3), depth);
  }

  public String generatePredicate(List<Column> scope, int depth) {
    if (depth > 0 && choices.nextChance(30)) {
      return generateSubqueryPredicate(scope, depth - 1);
    }
    if (scope.isEmpty() || choices.nextChance(45)) {
      return generateNested(SqlType.BOOLEAN, scope, 1 + choices.nextInt(2), depth);
    }
    // The shapes from which files, pages and index entries are pruned.
    Column column = choices.pickElement(scope);
    String template =
        choices.pickText(
            "= {*}",
            "<> {*}",
            "< {*}",
            "<= {*}",
            "> {*}",
            ">= {*}",
            "IN ({*}, {*}, {*})",
            "NOT IN ({*}, {*})",
            "BETWEEN {*} AND {*}",
            "IS NULL",
            "IS NOT NULL");
    return "("
        + column.sql()
        + " "
        + Templates.expandTemplate(
            template,
            choices,
            pickComparableType(column.type()),
            column.type(),
            this::generateConstant)
        + choices.generateOptional(
            30,
            () -> choices.pickText(" AND ", " OR ", " OR NOT ") + generatePredicate(scope, depth))
        + ")";
  }

  /** Returns an equality between columns of the two sides, if they have comparable ones. */
  String generateJoinKey(List<Column> left, List<Column> right) {
    for (int attempt = 0; attempt < 10; attempt++) {
      Column column = choices.nextChance(40) ? right.getFirst() : choices.pickElement(right);
      List<Column> candidates = findColumns(left, pickComparableType(column.type()));
      if (!candidates.isEmpty()) {
        return choices.pickElement(candidates).sql()
            + (choices.nextChance(92) ? " = " : " IS NOT DISTINCT FROM ")
            + column.sql();
      }
    }
    return generatePredicate(Column.concatenateLists(left, right), 0);
  }

  /** Returns an aggregate call that can also take an OVER clause. */
  public String generateAggregate(List<String> templates, List<Column> scope) {
    return Templates.expandTemplate(
            choices.pickElement(templates),
            choices,
            SqlType.INTEGER,
            choices.pickType(),
            type -> generateExpression(type, scope, 0))
        + choices.generateOptional(20, () -> " FILTER (WHERE " + generatePredicate(scope, 0) + ")");
  }

  public String generateConstant(SqlType type) {
    return choices.nextChance(5)
        ? "NULL::" + type.getColumnType()
        : type.formatConstant(choices.pickElement(type.listOrdinaryValues()));
  }

  String generateLeaf(SqlType type, List<Column> scope) {
    List<Column> columns = findColumns(scope, type);
    return columns.isEmpty() || choices.nextChance(20)
        ? generateConstant(type)
        : choices.pickElement(columns).sql();
  }

  SqlType pickScopeType(List<Column> scope) {
    return scope.isEmpty() ? choices.pickType() : choices.pickElement(scope).type();
  }

  private String generateNested(SqlType type, List<Column> scope, int height, int depth) {
    if (depth > 0 && choices.nextChance(5)) {
      return type == SqlType.BOOLEAN
          ? generateSubqueryPredicate(scope, depth - 1)
          : "(" + queries.generateScalarQuery(type, scope, depth - 1) + ")";
    }
    if (height == 0) {
      return generateLeaf(type, scope);
    }
    return "("
        + Templates.expandTemplate(
            choices.pickElement(Templates.TOTAL.get(type)),
            choices,
            type,
            pickScopeType(scope),
            operandType -> generateNested(operandType, scope, choices.nextInt(height), depth))
        + ")";
  }

  String generateSubqueryPredicate(List<Column> scope, int depth) {
    if (choices.nextChance(35)) {
      return "("
          + choices.pickText("", "NOT ")
          + "EXISTS ("
          + queries.generateQuery(List.of(choices.pickType()), scope, depth)
          + "))";
    }
    List<SqlType> types =
        choices.generateList(choices.nextChance(70) ? 1 : 2, () -> pickScopeType(scope));
    String operator =
        types.size() > 1 || choices.nextChance(60)
            ? choices.pickText("IN", "NOT IN")
            : choices.pickText("= ", "<> ", "< ", ">= ") + choices.pickText("ANY", "ALL");
    return "((%s) %s (%s))"
        .formatted(
            types.stream()
                .map(type -> generateExpression(type, scope, 0))
                .collect(Collectors.joining(", ")),
            operator,
            queries.generateQuery(types, choices.nextChance(50) ? scope : List.of(), depth));
  }

  private SqlType pickComparableType(SqlType type) {
    return choices.nextChance(25) ? pickFamilyMember(type) : type;
  }

  /** Returns any of the types with which {@code type} can be compared. */
  public SqlType pickFamilyMember(SqlType type) {
    for (String family : List.of("silnworf", "dpz", "tc")) {
      if (family.indexOf(type.letter) >= 0) {
        return SqlType.fromLetter(family.charAt(choices.nextInt(family.length())));
      }
    }
    return type;
  }

  private static List<Column> findColumns(List<Column> scope, SqlType type) {
    return scope.stream().filter(column -> column.type() == type).toList();
  }
}
