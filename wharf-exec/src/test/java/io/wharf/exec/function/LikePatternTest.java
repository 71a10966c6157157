package io.wharf.exec.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LikePatternTest {
  private final Random random = new Random(1);

  /** The lower case of the Kelvin sign is an ASCII letter. */
  @ParameterizedTest
  @CsvSource({"false, 150", "true, 150", "false, 20", "true, 20"})
  void matchesColumnsAsARegularExpressionDoes(boolean ignoresCase, int maxLength) {
    List<String> texts =
        Stream.generate(
                () ->
                    generateText(
                        "abkBéÉ\u212A".substring(0, random.nextInt(4, 8)) + "x".repeat(20),
                        maxLength))
            .limit(300)
            .toList();
    ColumnBuilder column = new ColumnBuilder(Type.TEXT);
    texts.forEach(text -> column.appendValue(Value.of(text)));
    long[] mask = new long[texts.size()];
    for (int round = 0; round < 300; round++) {
      String pattern =
          (round % 5 == 0 ? "" : "%") + generateText("abkBéxxx%_", 6) + (round % 7 == 0 ? "" : "%");
      Pattern expected =
          Pattern.compile(
              (ignoresCase ? pattern.toLowerCase(Locale.ROOT) : pattern)
                  .replace("_", ".")
                  .replaceAll("%+", ".*"));
      LikePattern.createColumnMatcher(pattern, ignoresCase)
          .matchRows((BytesColumn) column.getView(), texts.size(), mask);
      assertThat(mask)
          .as(pattern)
          .isEqualTo(
              texts.stream()
                  .mapToLong(
                      text ->
                          expected
                                  .matcher(ignoresCase ? text.toLowerCase(Locale.ROOT) : text)
                                  .matches()
                              ? 1
                              : 0)
                  .toArray());
    }
  }

  private String generateText(String alphabet, int maxLength) {
    return random
        .ints(random.nextInt(maxLength), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
