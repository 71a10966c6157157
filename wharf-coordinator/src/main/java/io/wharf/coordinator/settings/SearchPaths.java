package io.wharf.coordinator.settings;

import io.wharf.exec.function.FormatFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Converts between schema names and the value of search_path, a list of identifiers. */
final class SearchPaths {
  private static final String QUOTED_NAME = "\"((?:[^\"]++|\"\")*+)\"";
  private static final Pattern ELEMENT =
      Pattern.compile("\\G\\s*+(?:" + QUOTED_NAME + "|([^\",\\s][^,\\s]*+))\\s*+(?:,(?!\\z)|\\z)");
  private static final Pattern STORED_NAME = Pattern.compile(QUOTED_NAME + "|([^\",\\s][^\",]*+)");
  private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]+");

  private SearchPaths() {}

  static String formatNames(List<String> names) {
    return names.stream().map(FormatFunctions::quoteIdentifier).collect(Collectors.joining(", "));
  }

  static List<String> parseNames(String text) {
    List<String> names = new ArrayList<>();
    int end = 0;
    for (Matcher element = ELEMENT.matcher(text); element.find(); end = element.end()) {
      names.add(
          element.group(1) != null
              ? element.group(1).replace("\"\"", "\"")
              : UPPER_CASE
                  .matcher(element.group(2))
                  .replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT)));
    }
    if (end < text.length() && !text.isBlank()) {
      throw new IllegalArgumentException("expected identifiers that commas separate");
    }
    return names;
  }

  /** Adds the quotes that a role's stored default lacks if an earlier release wrote it. */
  static String quoteStoredNames(String text) {
    return STORED_NAME
        .matcher(text)
        .results()
        .map(
            name ->
                name.group(1) != null
                    ? name.group()
                    : FormatFunctions.quoteIdentifier(name.group().strip()))
        .collect(Collectors.joining(", "));
  }
}
