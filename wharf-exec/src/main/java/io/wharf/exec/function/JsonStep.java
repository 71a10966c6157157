package io.wharf.exec.function;

import io.wharf.text.ArrayText;
import io.wharf.text.JsonText;
import io.wharf.type.Type;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One element of a path into a JSON value.
 *
 * @param key its text as a jsonb string, or no bytes for NULL
 * @param index its value as an array index, or null if it is not an integer
 */
record JsonStep(byte[] key, @Nullable Integer index) {
  private static final Pattern INTEGER = Pattern.compile("\\s*[-+]?\\d{1,18}");

  /** Reads the second argument of a call, whose {@code type} is text or an array of texts. */
  static ParsedArgument<List<JsonStep>> createArgument(Type type) {
    return new ParsedArgument<>(
        1,
        text ->
            type.isArray()
                ? ArrayText.parse(text).stream().map(JsonStep::parse).toList()
                : List.of(new JsonStep(JsonText.quote(text), null)));
  }

  private static JsonStep parse(@Nullable String text) {
    if (text == null) {
      return new JsonStep(new byte[0], null);
    }
    long index = INTEGER.matcher(text).matches() ? Long.parseLong(text.strip()) : Long.MAX_VALUE;
    return new JsonStep(JsonText.quote(text), index == (int) index ? (int) index : null);
  }

  boolean isNull() {
    return key.length == 0;
  }

  boolean isSpelledAs(byte[] data, int start, int end) {
    return Arrays.equals(key, 0, key.length, data, start, end);
  }
}
