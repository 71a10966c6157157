package io.wharf.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.text.TextCodec;
import io.wharf.type.Value;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conventions of Hive and Spark for a directory of Parquet files: hidden names, and column
 * values in directory names of the form {@code column=value}.
 */
public final class HiveLayout {
  private static final Pattern ASSIGNMENT = Pattern.compile("/([^/=]+)=([^/]*)(?=/)");
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  /** Metadata, the output of uncommitted jobs, incomplete copies and directory placeholders. */
  private static final List<Pattern> HIDDEN_NAMES =
      Stream.of("/\\.", "/_[^/=]*(/|$)", "\\._COPYING_$", "_\\$folder\\$$")
          .map(Pattern::compile)
          .toList();

  private HiveLayout() {}

  /**
   * Returns the files that match {@code pattern}, or all files below it if it ends with '/'. A
   * wildcard matches a hidden name only if the pattern spells a hidden name of the same kind. A
   * file to which symbolic links give several paths is returned once.
   *
   * @param memoryReserver receives the heap size of each match, and throws to end the listing
   */
  public static List<ExternalFile> listDataFiles(
      ExternalFiles externalFiles, String pattern, LongConsumer memoryReserver) throws IOException {
    List<ExternalFile> files =
        externalFiles
            .expand(pattern.endsWith("/") ? pattern + "**" : pattern, memoryReserver)
            .stream()
            .filter(file -> !isHidden(pattern, file.location()))
            .toList();
    if (files.isEmpty()) {
      throw WharfException.format(
          SqlState.UNDEFINED_FILE,
          "only hidden files match \"%s\": names that start with '.' or '_' are skipped",
          pattern);
    }
    Map<String, ExternalFile> filesByRealPath = new LinkedHashMap<>();
    for (ExternalFile file : files) {
      String realPath = ExternalFiles.resolveLinks(file.location());
      ExternalFile other = filesByRealPath.get(realPath);
      if (other != null) {
        requireSamePartition(file.location(), other.location());
      }
      // A link such as "latest" may move, so the path without one is preferred.
      if (other == null
          || realPath.endsWith(ExternalFiles.getMatchedPart(pattern, file.location()))) {
        filesByRealPath.put(realPath, file);
      }
    }
    return List.copyOf(filesByRealPath.values());
  }

  private static boolean isHidden(String pattern, String location) {
    String path = ExternalFiles.getMatchedPart(pattern, location);
    return HIDDEN_NAMES.stream()
        .anyMatch(
            hidden ->
                hidden.matcher(path).find()
                    && !hidden.matcher(ExternalFiles.getWildcardPart(pattern, location)).find());
  }

  /** Fails if two paths of one file give a column different values, since it is loaded once. */
  public static void requireSamePartition(String path, String otherPath) {
    Map<String, String> otherValues = parseAssignments(otherPath);
    parseAssignments(path)
        .forEach(
            (name, value) -> {
              if (!otherValues.getOrDefault(name, value).equals(value)) {
                throw WharfException.format(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"%s\" and \"%s\" are one file in two partitions of \"%s\": replace the symbolic link with a copy, or remove it",
                    path,
                    otherPath,
                    name);
              }
            });
  }

  /** Returns the column names in the directory names of {@code path}. */
  public static Set<String> listColumnNames(String path) {
    return Set.copyOf(parseAssignments(path).keySet());
  }

  /** Returns, by column name, the unparsed values in the directory names of {@code path}. */
  public static Map<String, String> parseAssignments(String path) {
    Map<String, String> values = new LinkedHashMap<>();
    ASSIGNMENT
        .matcher(path)
        .results()
        .forEach(match -> values.put(decodeName(match.group(1)), match.group(2)));
    return values;
  }

  /**
   * Returns, by field id, the values in the directory names of {@code path}. An instant without an
   * offset is in {@code zone}.
   */
  public static Map<Integer, Value> parseValues(
      Function<String, @Nullable Field> fieldFinder, String path, ZoneId zone) {
    Map<Integer, Value> values = new HashMap<>();
    for (Matcher assignment = ASSIGNMENT.matcher(path); assignment.find(); ) {
      Field field = fieldFinder.apply(decodeName(assignment.group(1)));
      if (field != null) {
        values.put(field.id(), parseValue(field, assignment.group(2), path, zone));
      }
    }
    return values;
  }

  /** Returns the directory name for a column's value, whose {@code text} is null for NULL. */
  public static String formatAssignment(String columnName, @Nullable String text) {
    String value =
        text == null
            ? NULL_TEXT
            : text.equals(NULL_TEXT) ? "%5F" + text.substring(1) : encodeEscapes(text);
    return encodeEscapes(columnName).replace(".", "%2E") + "=" + value;
  }

  /** Returns the text of a value of {@link #parseAssignments}, or null for NULL. */
  public static @Nullable String decodeValue(String value) {
    return value.equals(NULL_TEXT) ? null : decodeName(value);
  }

  public static String encodeEscapes(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("*", "%2A");
  }

  /** Some writers do not escape names, so a '%' may stand for itself. */
  private static String decodeName(String text) {
    try {
      return decodeEscapes(text);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }

  private static String decodeEscapes(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  private static Value parseValue(Field field, String text, String path, ZoneId zone) {
    try {
      return text.equals(NULL_TEXT)
          ? Value.NULL
          : new TextCodec(zone).parse(field.type(), decodeEscapes(text));
    } catch (IllegalArgumentException | WharfException e) {
      throw new WharfException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the directory of file \"%s\" has an invalid value for column \"%s\": %s"
              .formatted(path, field.name(), e.getMessage()),
          e);
    }
  }
}
