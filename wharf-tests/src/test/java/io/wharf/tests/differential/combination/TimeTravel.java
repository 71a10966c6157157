package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.QueryGenerator;
import java.util.List;

/** Reads a marked version, alone or joined to the present. */
final class TimeTravel implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    int mark = script.pickMark();
    String relation = table.name + "@" + mark;
    Statement query =
        switch (script.choices.nextInt(3)) {
          case 0 -> script.createStatement("SELECT * FROM " + relation);
          case 1 -> DashboardQuery.generateQuery(script, relation);
          default -> {
            TableDesign small = script.tables.getFirst();
            yield RandomQuery.generateQuery(
                script,
                new QueryGenerator(
                    script.choices, List.of(small.toTable(small.name), table.toTable(relation))));
          }
        };
    script.add(query.allowRefusals(script.listHistoryRefusals(mark)));
  }
}
