package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the SQL of the guides, with psql's {@code \gset} and variables. */
class GuidesTest extends InProcessClusterTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sql\n(.*?)```");
  private static final Pattern STATEMENT =
      Pattern.compile("(?s)(.*?)(;|\\\\gset)\n(?:-- returns: ([^\n]*)\n)?");
  private static final Pattern ALIAS = Pattern.compile(" AS (\\w+)");
  private static final Pattern VARIABLE = Pattern.compile("(?<= ):(\\w+)");

  @ParameterizedTest
  @ValueSource(strings = {"nightly-merge.md", "privacy-request.md"})
  void guideReturnsWhatItSays(String fileName) throws IOException {
    String guide =
        Files.readString(Path.of(System.getProperty("wharf.root"), "docs", "guides", fileName));
    String script =
        BLOCK.matcher(guide).results().map(block -> block.group(1)).collect(Collectors.joining());
    Map<String, String> variables = new HashMap<>();
    int checkedCount = 0;
    for (Matcher statement = STATEMENT.matcher(script); statement.find(); ) {
      String sql =
          VARIABLE
              .matcher(statement.group(1))
              .replaceAll(variable -> variables.get(variable.group(1)));
      if (statement.group(3) != null) {
        assertThat(first.query(sql)).as(sql).isEqualTo(statement.group(3));
        checkedCount++;
      } else if (statement.group(2).equals(";")) {
        first.execute(sql);
      } else {
        Iterator<String> values = List.of(first.query(sql).split(" ", -1)).iterator();
        ALIAS.matcher(sql).results().forEach(alias -> variables.put(alias.group(1), values.next()));
      }
    }
    assertThat(checkedCount).isEqualTo(3);
  }
}
