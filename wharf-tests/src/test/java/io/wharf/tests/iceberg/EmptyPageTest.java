package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Files of pyarrow whose offset index lists pages without rows. */
class EmptyPageTest {
  @Test
  @EnabledIfSystemProperty(named = "wharf.python", matches = ".+")
  void loadsAndAdoptsListsWithEmptyPages(@TempDir Path clusterDirectory, @TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("lists.parquet");
    Warehouse.runPython("write_empty_pages.py", file.toString());
    try (Warehouse warehouse = new Warehouse(clusterDirectory)) {
      warehouse.execute(
          "CREATE TABLE copied (id bigint, tags text[])",
          "CREATE TABLE adopted (id bigint, tags text[]) WITH (auto_compaction = false)",
          "COPY copied FROM '%s' (FORMAT parquet)".formatted(file),
          "ALTER TABLE adopted ADD FILES '%s'".formatted(file));

      String query =
          "SELECT count(*) FROM %s AND array_to_string(tags, '') = repeat(lpad(id::text, 60, 'a'), (id %% 4)::int)";
      assertThat(warehouse.queryRow(query.formatted("adopted WHERE id = 255"))).isEqualTo("1");
      assertThat(warehouse.queryRow(query.formatted("adopted WHERE true"))).isEqualTo("300");
      assertThat(warehouse.queryRow(query.formatted("copied WHERE true"))).isEqualTo("300");
    }
  }
}
