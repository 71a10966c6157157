package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.QueryGenerator;
import io.wharf.tests.differential.SqlType;
import java.util.List;

/** Any query that the differential test can generate. */
final class RandomQuery implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    script.addQuery(generateQuery(script, script.queries));
  }

  static Statement generateQuery(ScriptBuilder script, QueryGenerator queries) {
    Choices choices = script.choices;
    List<SqlType> types = choices.generateList(4, choices::pickType);
    int depth = choices.pickElement(List.of(0, 0, 1, 1, 2));
    return switch (choices.nextInt(10)) {
      case 0 -> script.createStatement(queries.generateInexactQuery());
      case 1 ->
          script
              .createStatement(queries.generateOrderedQuery(types, List.of(), depth))
              .withFlag(Statement.Flag.ORDERED);
      default -> script.createStatement(queries.generateQuery(types, List.of(), depth));
    };
  }
}
