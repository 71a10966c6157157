package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.DateOrder;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The validated options of one COPY statement.
 *
 * @param encoding a Java charset name
 * @param forceQuote column names, or {@code *} for all; likewise {@code forceNotNull} and {@code
 *     forceNull}
 * @param hasDefaultDelimiter whether the statement leaves the delimiter open
 * @param rejectLimit how many invalid records COPY FROM may skip
 */
public record CopyOptions(
    Format format,
    Header header,
    char delimiter,
    boolean hasDefaultDelimiter,
    String nullText,
    char quote,
    char escape,
    String encoding,
    List<String> forceQuote,
    List<String> forceNotNull,
    List<String> forceNull,
    DateOrder dateOrder,
    EmptyRows emptyRows,
    Spaces spaces,
    int rejectLimit) {
  // Every rejected row is kept in memory.
  private static final int DEFAULT_REJECT_LIMIT = 10_000;
  private static final int MAX_REJECT_LIMIT = 100_000;

  private static final List<String> CSV_OPTIONS =
      List.of(
          "quote", "escape", "force_quote", "force_not_null", "force_null", "empty_rows", "spaces");
  private static final List<String> TEXT_OPTIONS =
      List.of("header", "delimiter", "null", "encoding", "date_order", "on_error", "reject_limit");

  /** The layout of the data. */
  public enum Format {
    TEXT,
    CSV,
    PARQUET
  }

  /**
   * Whether the first record names the columns. With MATCH, it must name all of them and no other.
   */
  public enum Header {
    UNSPECIFIED,
    ABSENT,
    PRESENT,
    MATCH
  }

  /**
   * What a CSV record of only delimiters means: spreadsheets save an empty row so, and PostgreSQL a
   * row of NULLs.
   */
  public enum EmptyRows {
    UNSPECIFIED,
    SKIP,
    KEEP
  }

  /** What the spaces around a CSV field mean: padding to people, and data to PostgreSQL. */
  public enum Spaces {
    UNSPECIFIED,
    TRIM,
    KEEP
  }

  /**
   * Returns whether {@code options} name PostgreSQL's binary format, which the protocol converts.
   */
  public static boolean isBinaryFormat(Map<String, String> options) {
    return options.size() == 1 && "binary".equalsIgnoreCase(options.get("format"));
  }

  /** Validates options by lower-case name. */
  public static CopyOptions parse(Map<String, String> options) {
    Format format = parseFormat(options.getOrDefault("format", "text"));
    options.keySet().forEach(name -> requireApplicable(name, format));
    boolean isCsv = format == Format.CSV;
    char delimiter = parseCharacter(options, "delimiter", isCsv ? ',' : '\t');
    char quote = parseCharacter(options, "quote", '"');
    String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
    if (isCsv
        ? delimiter == quote
        : "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) >= 0) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "COPY delimiter cannot be \"%c\"", delimiter);
    }
    if (nullText
        .chars()
        .anyMatch(c -> c == delimiter || c == '\n' || c == '\r' || (isCsv && c == quote))) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY null \"%s\" must not contain the delimiter, the quote or a line break",
          nullText);
    }
    return new CopyOptions(
        format,
        options.containsKey("header") ? parseHeader(options.get("header")) : Header.UNSPECIFIED,
        delimiter,
        !options.containsKey("delimiter"),
        nullText,
        quote,
        parseCharacter(options, "escape", quote),
        parseEncoding(options.getOrDefault("encoding", "UTF8")),
        parseColumnNames(options, "force_quote"),
        parseColumnNames(options, "force_not_null"),
        parseColumnNames(options, "force_null"),
        parseConstant(options, "date_order", DateOrder.values(), "MDY or DMY"),
        parseConstant(options, "empty_rows", EmptyRows.values(), "skip or keep"),
        parseConstant(options, "spaces", Spaces.values(), "trim or keep"),
        parseRejectLimit(options));
  }

  private static int parseRejectLimit(Map<String, String> options) {
    String action = options.getOrDefault("on_error", "stop");
    String limit = options.get("reject_limit");
    if (!action.equalsIgnoreCase("ignore")) {
      if (!action.equalsIgnoreCase("stop") || limit != null) {
        throw createValueError(
            "on_error", action, limit == null ? "stop or ignore" : "ignore with REJECT_LIMIT");
      }
      return 0;
    }
    if (limit == null) {
      return DEFAULT_REJECT_LIMIT;
    }
    if (!limit.matches("[1-9]\\d{0,8}") || Integer.parseInt(limit) > MAX_REJECT_LIMIT) {
      throw createValueError("reject_limit", limit, "an integer from 1 to " + MAX_REJECT_LIMIT);
    }
    return Integer.parseInt(limit);
  }

  Charset getCharset() {
    return Charset.forName(encoding);
  }

  /**
   * Returns for each of {@code columnNames} whether the FORCE option's {@code selectedNames}
   * include it.
   */
  static boolean[] selectColumns(List<String> selectedNames, List<String> columnNames) {
    for (String name : selectedNames) {
      if (!name.equals("*") && !columnNames.contains(name)) {
        throw WharfException.format(
            SqlState.INVALID_COLUMN_REFERENCE, "FORCE column \"%s\" not referenced by COPY", name);
      }
    }
    boolean[] selected = new boolean[columnNames.size()];
    for (int i = 0; i < selected.length; i++) {
      selected[i] = selectedNames.contains("*") || selectedNames.contains(columnNames.get(i));
    }
    return selected;
  }

  private static void requireApplicable(String name, Format format) {
    if (name.equals("format")) {
      return;
    }
    if (!CSV_OPTIONS.contains(name) && !TEXT_OPTIONS.contains(name)) {
      throw WharfException.format(SqlState.SYNTAX_ERROR, "COPY option \"%s\" not recognized", name);
    }
    if (format == Format.PARQUET || (format == Format.TEXT && CSV_OPTIONS.contains(name))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY option \"%s\" does not apply to FORMAT %s",
          name,
          format.name().toLowerCase(Locale.ROOT));
    }
  }

  private static Format parseFormat(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "parquet" -> Format.PARQUET;
      case "binary" ->
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "COPY format \"binary\" needs STDIN or STDOUT, and takes no other option");
      default -> throw createValueError("format", text, "text, csv or parquet");
    };
  }

  private static Header parseHeader(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      case "match" -> Header.MATCH;
      default -> throw createValueError("header", text, "true, false or match");
    };
  }

  private static <E extends Enum<E>> E parseConstant(
      Map<String, String> options, String name, E[] constants, String expected) {
    String text = options.getOrDefault(name, "unspecified");
    return Arrays.stream(constants)
        .filter(constant -> constant.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> createValueError(name, text, expected));
  }

  private static String parseEncoding(String text) {
    try {
      return Encodings.findCharset(text).name();
    } catch (IllegalArgumentException e) {
      throw createValueError("encoding", text, "a name such as UTF8, LATIN1, WIN1252 or UTF-16");
    }
  }

  private static char parseCharacter(Map<String, String> options, String name, char defaultValue) {
    String text = options.getOrDefault(name, String.valueOf(defaultValue));
    if (text.length() != 1 || text.charAt(0) > 127 || text.equals("\n") || text.equals("\r")) {
      throw createValueError(
          name, text, "one ASCII character other than a line break, such as ';' or E'\\t'");
    }
    return text.charAt(0);
  }

  private static List<String> parseColumnNames(Map<String, String> options, String name) {
    String text = options.get(name);
    return text == null ? List.of() : List.of(text.split(",", -1));
  }

  private static WharfException createValueError(String name, String value, String expected) {
    return WharfException.format(
        SqlState.INVALID_PARAMETER_VALUE,
        "COPY %s \"%s\" is invalid: expected %s",
        name,
        value,
        expected);
  }
}
