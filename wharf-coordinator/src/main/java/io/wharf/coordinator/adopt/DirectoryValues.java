package io.wharf.coordinator.adopt;

import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.storage.HiveLayout;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@code column=value} directories of a path that name columns of a table. A fingerprint hashes
 * their text, so it must be computed for each spelling that gives the rows the same values.
 */
final class DirectoryValues {
  /** Further spellings are not tried. Those of the outer directories come first. */
  private static final int MAX_SPELLING_COUNT = 1024;

  private static final int MIN_PADDED_WIDTH = 3;
  private static final int MAX_PADDED_WIDTH = 6;

  private record Assignment(Field field, String name, String text) {}

  private final FieldNames names;
  private final ZoneId zone;
  private final List<Assignment> assignments = new ArrayList<>();

  DirectoryValues(String location, FieldNames names, ZoneId zone) {
    this.names = names;
    this.zone = zone;
    HiveLayout.parseAssignments(location)
        .forEach(
            (name, text) -> {
              Field field = names.findField(name);
              if (field != null) {
                assignments.add(new Assignment(field, name, text));
              }
            });
  }

  int getColumnCount() {
    return assignments.size();
  }

  /** Returns, sorted by name, the spelling that all equivalent paths have at present. */
  Map<String, String> normalizeAssignments() {
    Map<String, String> values = new TreeMap<>();
    assignments.forEach(
        assignment -> values.put(assignment.field().name(), normalizeText(assignment)));
    return values;
  }

  /** Returns the likely spellings of each subset of the directories, each sorted by name. */
  List<Map<String, String>> listSpellings() {
    return Stream.concat(listSubsetSpellings().stream(), streamPaddedSpellings())
        .distinct()
        .toList();
  }

  /**
   * Pads all integers to one width, as in {@code year=2024/day=001}. A width for each directory
   * would multiply the spellings.
   */
  private Stream<Map<String, String>> streamPaddedSpellings() {
    return IntStream.rangeClosed(MIN_PADDED_WIDTH, MAX_PADDED_WIDTH)
        .mapToObj(
            width -> {
              Map<String, String> values = new TreeMap<>();
              for (Assignment assignment : assignments) {
                String text = assignment.text();
                if (assignment.field().type().isInteger()) {
                  text = normalizeText(assignment);
                  text = "0".repeat(Math.max(0, width - text.length())) + text;
                }
                values.put(assignment.name(), text);
              }
              return values;
            });
  }

  private List<Map<String, String>> listSubsetSpellings() {
    List<Map<String, String>> spellings = new ArrayList<>(List.of(Map.of()));
    for (Assignment assignment : assignments) {
      List<Map<String, String>> outerSpellings = List.copyOf(spellings);
      for (String name : listNames(assignment)) {
        for (String text : listTexts(assignment)) {
          for (Map<String, String> outer : outerSpellings) {
            if (spellings.size() == MAX_SPELLING_COUNT) {
              return spellings;
            }
            Map<String, String> values = new TreeMap<>(outer);
            values.put(name, text);
            spellings.add(values);
          }
        }
      }
    }
    return spellings;
  }

  private Set<String> listNames(Assignment assignment) {
    Set<String> spellings =
        new LinkedHashSet<>(List.of(assignment.field().name(), assignment.name()));
    names
        .getFieldsByFormerName()
        .forEach(
            (name, field) -> {
              if (field.id() == assignment.field().id()) {
                spellings.add(name);
              }
            });
    return spellings;
  }

  /**
   * Log format 4 recorded only the text as it was spelled, often without escapes, or with two
   * digits for a month, day or hour.
   */
  private List<String> listTexts(Assignment assignment) {
    String normalized = normalizeText(assignment);
    boolean isSingleDigit = assignment.field().type().isInteger() && normalized.length() == 1;
    return Stream.concat(
            Stream.of(normalized, assignment.text(), isSingleDigit ? "0" + normalized : normalized),
            Stream.ofNullable(HiveLayout.decodeValue(assignment.text())))
        .distinct()
        .toList();
  }

  private String normalizeText(Assignment assignment) {
    String text = HiveLayout.decodeValue(assignment.text());
    if (text == null) {
      return assignment.text();
    }
    try {
      Type type = assignment.field().type();
      return HiveLayout.encodeEscapes(
          new TextCodec(ZoneOffset.UTC).format(type, new TextCodec(zone).parse(type, text)));
    } catch (WharfException _) {
      // The load reports an invalid value if it reads that column.
      return assignment.text();
    }
  }
}
