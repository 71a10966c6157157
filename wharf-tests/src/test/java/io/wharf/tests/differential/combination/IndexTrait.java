package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Key indexes, and indexes that span files. */
final class IndexTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, ScriptBuilder script) {
    Choices choices = script.choices;
    if (choices.nextChance(60)) {
      table.options.add(
          "index_columns = '%s', spanning_index_min_files = %s"
              .formatted(
                  Stream.concat(
                          Stream.of("id"),
                          choices.generateList(3, () -> script.pickKeyColumn().sql()).stream())
                      .filter(column -> !column.matches("[brfv]"))
                      .distinct()
                      .collect(Collectors.joining(", ")),
                  choices.pickText("1", "1", "16384")));
    }
  }
}
