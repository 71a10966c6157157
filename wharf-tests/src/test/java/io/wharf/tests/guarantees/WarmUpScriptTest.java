package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node only logs a failure of its warm-up, which would otherwise go unnoticed. */
class WarmUpScriptTest {
  @Test
  void statementsSucceedWithTheLeastAndGreatestNumber(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      client.execute(readStatements("warm-up-setup.sql", 0));
      assertThat(client.queryLong("SELECT count(*) FROM facts")).isEqualTo(12_000);

      client.execute(readStatements("warm-up-round.sql", 0));
      client.execute(readStatements("warm-up-round.sql", 99));

      assertThat(client.queryLong("SELECT count(*) FROM facts")).isBetween(11_990L, 11_999L);
    }
  }

  private static String[] readStatements(String name, int number) throws IOException {
    try (InputStream input =
        requireNonNull(
            WarmUpScriptTest.class.getResourceAsStream("/io/wharf/server/cli/" + name))) {
      return new String(input.readAllBytes(), UTF_8)
          .replace(":rows", "12000")
          .replaceAll(":n\\b", Integer.toString(number))
          .split(";\n", 0);
    }
  }
}
