package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** Key indexes, and indexes that span files. */
final class IndexTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, Choices choices) {
    if (choices.nextChance(60)) {
      table.options.add(
          "index_columns = '%s', spanning_index_min_files = %s"
              .formatted(
                  choices.pickText("id", "id, i", "id, l, t, p", "i, t, u, d"),
                  choices.pickText("1", "1", "16384")));
    }
  }
}
