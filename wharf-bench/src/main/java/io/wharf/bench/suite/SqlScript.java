package io.wharf.bench.suite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * SQL text in sections. Each starts with a line "-- KIND NAME [WEIGHT]", and ends at the first
 * semicolon that ends a line.
 */
public record SqlScript(String text) {
  /** One section, without its semicolon. {@code weight} is 1 if the header has none. */
  public record Section(String name, double weight, String text) {}

  public List<Section> findSections(String kind) {
    return Pattern.compile("(?ms)^-- " + kind + " (\\w+)( [\\d.]+)?$(.*?);$")
        .matcher(text)
        .results()
        .map(
            match ->
                new Section(
                    match.group(1),
                    match.group(2) == null ? 1 : Double.parseDouble(match.group(2)),
                    match.group(3).strip()))
        .toList();
  }

  /** Returns the text of each section of {@code kind} by name, in the script's order. */
  public Map<String, String> findTexts(String kind) {
    Map<String, String> textsByName = new LinkedHashMap<>();
    findSections(kind).forEach(section -> textsByName.put(section.name(), section.text()));
    return textsByName;
  }
}
