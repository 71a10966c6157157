package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where the data of a text input starts, and which target column each field belongs to.
 *
 * @param firstRecord the index of the first data record in the first chunk
 * @param columnIndexes for each field of a record, the index of its column, or -1 if the header
 *     leaves the field unnamed
 */
record RecordLayout(int firstRecord, int[] columnIndexes) {
  static final int MAX_TITLE_RECORD_COUNT = 20;
  private static final int MAX_HEADER_BYTES = 1 << 20;
  static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|');
  static final Pattern WORD_SEPARATORS = Pattern.compile("[\\s_-]+");

  /** Derives the layout from the first chunk of an input. */
  static RecordLayout detect(RecordChunk chunk, List<Field> columns, CopyOptions options) {
    List<String> columnNames = columns.stream().map(Field::name).toList();
    int[] identity = IntStream.range(0, columnNames.size()).toArray();
    if (options.header() == CopyOptions.Header.ABSENT || chunk.getRecordCount() == 0) {
      return new RecordLayout(0, identity);
    }
    int header = findHeader(chunk, columnNames);
    if (options.header() == CopyOptions.Header.UNSPECIFIED) {
      if (header >= 0 && columnNames.size() > 1) {
        throw WharfException.format(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d names the columns: add HEADER, or HEADER false to load it as data",
            chunk.getLineNumber(header));
      }
      return new RecordLayout(0, identity);
    }
    if (header >= 0) {
      int[] columnIndexes = matchNames(chunk.decodeFields(header), columnNames);
      requireTitle(chunk, header, columns, columnIndexes, options);
      requireUnpadded(chunk, header, options);
      return new RecordLayout(header + 1, columnIndexes);
    }
    // The names differ. As in PostgreSQL the fields are taken in order, unless a name contradicts
    // that.
    int first =
        IntStream.range(0, chunk.getRecordCount())
            .filter(record -> !chunk.isEmpty(record))
            .findFirst()
            .orElse(0);
    first = columnNames.size() == 1 ? 0 : first;
    List<String> names = chunk.decodeFields(first);
    int[] matches = matchNames(names, columnNames);
    if (options.header() == CopyOptions.Header.MATCH
        || names.size() != columnNames.size()
        || isTitle(names)
        || IntStream.range(0, matches.length).anyMatch(i -> matches[i] >= 0 && matches[i] != i)) {
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the header on line %d has the names %s, but the columns are %s%s",
          chunk.getLineNumber(first),
          abbreviate(names.toString()),
          abbreviate(columnNames.toString()),
          suggestDelimiter(names, options));
    }
    if (first > 0
        && Arrays.stream(matches).allMatch(index -> index < 0)
        && IntStream.range(0, names.size())
            .allMatch(i -> isValueOf(columns.get(i), names.get(i), options))) {
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "line 1 is empty, and line %d could be the header or a row: name the columns on line 1, or remove the empty lines",
          chunk.getLineNumber(first));
    }
    return new RecordLayout(first + 1, identity);
  }

  /** Returns the index of the first record that names exactly the columns, or -1. */
  private static int findHeader(RecordChunk chunk, List<String> columnNames) {
    for (int record = 0;
        record < Math.min(chunk.getRecordCount(), MAX_TITLE_RECORD_COUNT);
        record++) {
      if (chunk.getFieldCount(record) >= columnNames.size()
          && chunk.getStart(record + 1, 0) - chunk.getStart(record, 0) <= MAX_HEADER_BYTES
          && namesColumns(chunk.decodeFields(record), columnNames)) {
        return record;
      }
    }
    return -1;
  }

  /**
   * Returns the delimiter with which a line of {@code prefix} names the columns, or else the
   * default.
   */
  static char findDelimiter(String prefix, List<String> columnNames, CopyOptions options) {
    boolean isQuoted = false;
    for (String line : prefix.lines().limit(MAX_TITLE_RECORD_COUNT).toList()) {
      // A line that starts or ends within a quoted value is not a header.
      boolean startsQuoted = isQuoted;
      isQuoted = endsQuoted(line, startsQuoted, options.quote());
      if (startsQuoted || isQuoted) {
        continue;
      }
      String unquoted = line.replace(String.valueOf(options.quote()), "");
      for (char delimiter : DELIMITERS) {
        if (columnNames.size() > 1
            && delimiter != options.quote()
            && namesColumns(
                List.of(unquoted.split(Pattern.quote(String.valueOf(delimiter)), -1)),
                columnNames)) {
          return delimiter;
        }
      }
    }
    return options.delimiter();
  }

  /** A quote opens a value only at the start of a field, or as the second of a doubled quote. */
  private static boolean endsQuoted(String line, boolean startsQuoted, char quote) {
    boolean isQuoted = startsQuoted;
    boolean canOpen = true;
    for (int index = 0; index < line.length(); index++) {
      char character = line.charAt(index);
      if (character == quote && (isQuoted || canOpen)) {
        isQuoted = !isQuoted;
        canOpen = true;
      } else if (character != ' ') {
        canOpen = DELIMITERS.contains(character);
      }
    }
    return isQuoted;
  }

  /** Ignores unmatched blank names, which spreadsheets save for empty columns. */
  private static boolean namesColumns(List<String> fields, List<String> columnNames) {
    int[] matches = matchNames(fields, columnNames);
    return IntStream.range(0, matches.length)
            .allMatch(field -> matches[field] >= 0 || fields.get(field).isBlank())
        && Arrays.stream(matches).filter(index -> index >= 0).count() == columnNames.size()
        && Arrays.stream(matches).filter(index -> index >= 0).distinct().count()
            == columnNames.size();
  }

  /** Returns the name of the column for field {@code fieldIndex}, if the header has none. */
  static String formatDefaultName(int fieldIndex) {
    return "column" + (fieldIndex + 1);
  }

  /** Fails if a space follows each delimiter of the header, and one in the next record. */
  private static void requireUnpadded(RecordChunk chunk, int header, CopyOptions options) {
    List<String> names = chunk.decodeFields(header);
    if (options.format() == CopyOptions.Format.CSV
        && options.spaces() == CopyOptions.Spaces.UNSPECIFIED
        && names.size() > 1
        && names.stream().skip(1).allMatch(name -> name.startsWith(" "))
        && header + 1 < chunk.getRecordCount()
        && chunk.decodeFields(header + 1).stream()
            .skip(1)
            .anyMatch(value -> value.startsWith(" "))) {
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "line %d has a space after each delimiter: add SPACES trim to remove the spaces around values, or SPACES keep to load them",
          chunk.getLineNumber(header));
    }
  }

  /**
   * Fails if a record above the header looks like data: it has several values, or one that suits a
   * column whose type is not a string. A single column has no delimiter to tell its header by, so
   * there it fails if the header itself could be data.
   */
  private static void requireTitle(
      RecordChunk chunk,
      int header,
      List<Field> columns,
      int[] columnIndexes,
      CopyOptions options) {
    for (int record = 0; record < header; record++) {
      List<String> values = chunk.decodeFields(record);
      if (columnIndexes.length == 1
          && countValues(values) > 0
          && options.header() != CopyOptions.Header.MATCH
          && isValueOf(columns.getFirst(), chunk.decodeFields(header).getFirst(), options)) {
        throw WharfException.format(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d could be a row, or the header below a title: name the column on line 1, or add HEADER match to skip the lines above it",
            chunk.getLineNumber(header));
      }
      if (countValues(values) > 1 || hasTypedValue(values, columns, columnIndexes, options)) {
        throw WharfException.format(
            SqlState.BAD_COPY_FILE_FORMAT,
            "the header is on line %d, below values on line %d: remove the lines above the header",
            chunk.getLineNumber(header),
            chunk.getLineNumber(record));
      }
    }
  }

  private static boolean hasTypedValue(
      List<String> values, List<Field> columns, int[] columnIndexes, CopyOptions options) {
    return values.size() == columnIndexes.length
        && IntStream.range(0, values.size())
            .anyMatch(
                i ->
                    columnIndexes[i] >= 0
                        && !values.get(i).isBlank()
                        && !columns.get(columnIndexes[i]).type().isString()
                        && isValueOf(columns.get(columnIndexes[i]), values.get(i), options));
  }

  /** Returns whether {@code text} is NULL, or parses as the column's type in some date order. */
  private static boolean isValueOf(Field column, String text, CopyOptions options) {
    if (text.equals(options.nullText())) {
      return true;
    }
    for (DateOrder order : List.of(DateOrder.MDY, DateOrder.DMY)) {
      try {
        new TextCodec(ZoneOffset.UTC, order).parse(column.type(), text);
        return true;
      } catch (WharfException _) {
        // The other order may suit the text.
      }
    }
    return false;
  }

  /**
   * Returns whether {@code fields} are a spreadsheet's title row: one cell, padded with delimiters.
   */
  private static boolean isTitle(List<String> fields) {
    return fields.size() > 1 && countValues(fields) == 1 && !fields.getFirst().isBlank();
  }

  static long countValues(List<String> fields) {
    return fields.stream().filter(field -> !field.isBlank()).count();
  }

  /** Returns for each name the index of its column, or -1. An exact match takes precedence. */
  private static int[] matchNames(List<String> names, List<String> columnNames) {
    Map<String, Integer> exactIndexes = new HashMap<>();
    Map<String, Integer> normalizedIndexes = new HashMap<>();
    for (int i = 0; i < columnNames.size(); i++) {
      exactIndexes.put(columnNames.get(i), i);
      normalizedIndexes.merge(normalizeName(columnNames.get(i)), i, (_, _) -> -1);
    }
    int[] matches =
        names.stream()
            .mapToInt(
                name ->
                    name.isBlank()
                        ? -1
                        : exactIndexes.getOrDefault(
                            name, normalizedIndexes.getOrDefault(normalizeName(name), -1)))
            .toArray();
    Set<Integer> namedIndexes =
        Arrays.stream(matches).filter(index -> index >= 0).boxed().collect(Collectors.toSet());
    for (int field = 0; field < matches.length && !namedIndexes.isEmpty(); field++) {
      if (names.get(field).isBlank()) {
        int index = exactIndexes.getOrDefault(formatDefaultName(field), -1);
        matches[field] = namedIndexes.contains(index) ? -1 : index;
      }
    }
    return matches;
  }

  private static String normalizeName(String name) {
    return WORD_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the end of an error message about a record that was split into the wrong number of
   * fields.
   */
  static String suggestDelimiter(List<String> fields, CopyOptions options) {
    String text = String.join("", fields);
    for (char delimiter : DELIMITERS) {
      if (delimiter != options.delimiter() && text.indexOf(delimiter) >= 0) {
        return "; if that is the separator, add "
            + (options.format() == CopyOptions.Format.TEXT ? "FORMAT csv, " : "")
            + "DELIMITER "
            + (delimiter == '\t' ? "E'\\t'" : "'" + delimiter + "'");
      }
    }
    return "";
  }

  private static String abbreviate(String text) {
    return text.length() > 500 ? text.substring(0, 500) + "..." : text;
  }
}
