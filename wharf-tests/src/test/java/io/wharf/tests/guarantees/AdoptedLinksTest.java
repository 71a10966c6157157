package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ADD FILES refuses a symbolic link if adopting or skipping its file could be wrong. */
class AdoptedLinksTest extends ExternalFileTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"disk2", "lake"})
  void refusesRelocatedTargetOfLink(String newName) throws IOException {
    Path original = writeFile("disk1/a.parquet", "SELECT unnest([1, 2]) AS id");
    Path link = Files.createSymbolicLink(directory.resolve("lake"), Path.of("disk1"));
    client.execute(
        "CREATE TABLE t (id integer)",
        formatAddFiles("lake/"),
        formatAddFiles("lake/"),
        "DELETE FROM t WHERE id = 1",
        "OPTIMIZE t");
    Files.delete(link);
    Path moved = Files.move(original.getParent(), directory.resolve(newName));
    if (!moved.equals(link)) {
      Files.createSymbolicLink(link, moved);
    }

    assertThat(client.tryExecute(formatAddFiles("lake/"))).isEqualTo("22023");
    assertThat(client.query("TABLE t")).isEqualTo("2");
  }

  @Test
  void refusesLinkInOtherPartitionThanEarlierStatement() throws IOException {
    Path target = writeFile("blob", "SELECT 1 AS id");
    for (String name : new String[] {"day=1", "day=2", "mirror/day=1"}) {
      Files.createSymbolicLink(
          Files.createDirectories(directory.resolve(name)).resolve("a.parquet"), target);
    }
    client.execute(
        "CREATE TABLE t (id integer, day integer) WITH (partitioning = 'day')",
        formatAddFiles("day=1/"),
        formatAddFiles("mirror/"),
        formatAddFiles("day=1/"));

    assertThat(client.tryExecute(formatAddFiles("day=2/"))).isEqualTo("22023");
    assertThat(client.query("TABLE t")).isEqualTo("1 1");
  }
}
