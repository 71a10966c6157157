package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.ExpressionGenerator;
import java.util.List;

/** Recent queries again, at times with other constants, so that caches must follow the changes. */
final class RepeatedQuery implements Operation {
  private static final int RECENT_QUERY_COUNT = 8;

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    List<Statement> recent =
        script.recentQueries.reversed().stream().limit(RECENT_QUERY_COUNT).toList();
    for (Statement query : recent) {
      if (choices.nextChance(35)) {
        String sql =
            ExpressionGenerator.replaceConstants(
                query.sql(), choices, choices.nextChance(25) ? 50 : 0);
        script.add(
            query
                .withSession(script.sessionIndex)
                .withSql(sql, query.modelSql().isEmpty() ? "" : sql));
      }
    }
  }
}
