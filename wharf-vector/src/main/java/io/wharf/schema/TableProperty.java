package io.wharf.schema;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** A table option that names no column, with its default. */
public record TableProperty<T>(String name, String defaultText, Function<String, T> parser) {
  public static final TableProperty<Integer> TARGET_FILE_ROWS =
      new TableProperty<>("target_file_rows", "5000000", TableProperty::parsePositiveInteger);
  public static final TableProperty<Boolean> AUTO_COMPACTION =
      new TableProperty<>("auto_compaction", "true", TableProperty::parseBoolean);
  public static final TableProperty<Integer> PURGE_DEADLINE_DAYS =
      new TableProperty<>("purge_deadline_days", "30", TableProperty::parsePositiveInteger);

  /** A publication holds back the garbage collection of all tables, so it is limited to 7 days. */
  public static final int MAX_PUBLICATION_RETENTION_SECONDS = 604_800;

  /** Earlier releases stored any positive value, which counts as the limit. */
  public static final TableProperty<Integer> PUBLICATION_RETENTION_SECONDS =
      new TableProperty<>(
          "publication_retention_seconds",
          "3600",
          text -> Math.min(parsePositiveInteger(text), MAX_PUBLICATION_RETENTION_SECONDS));

  public static final TableProperty<Integer> SPANNING_INDEX_MIN_FILES =
      new TableProperty<>("spanning_index_min_files", "16384", TableProperty::parsePositiveInteger);

  /** What ADD FILES does by default with a file whose rows the table may already have. */
  public static final TableProperty<String> COPIED_FILES =
      new TableProperty<>("copied_files", "refuse", TableProperty::parseFileAction);

  /** Whether a column may have had a name that {@link FieldNames} does not resolve. */
  public static final TableProperty<Boolean> UNKNOWN_FORMER_NAMES =
      new TableProperty<>("unknown_former_names", "false", TableProperty::parseBoolean);

  public static final List<TableProperty<?>> ALL =
      List.of(
          PUBLICATION_RETENTION_SECONDS,
          TARGET_FILE_ROWS,
          AUTO_COMPACTION,
          SPANNING_INDEX_MIN_FILES,
          PURGE_DEADLINE_DAYS,
          COPIED_FILES,
          UNKNOWN_FORMER_NAMES);

  public T parse(String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for table option \"%s\": %s".formatted(text, name, e.getMessage()),
          e);
    }
  }

  private static int parsePositiveInteger(String text) {
    int value = Integer.parseInt(text);
    if (value <= 0) {
      throw new IllegalArgumentException("expected a positive integer");
    }
    return value;
  }

  private static String parseFileAction(String text) {
    String action = text.toLowerCase(Locale.ROOT);
    if (!List.of("refuse", "add").contains(action)) {
      throw new IllegalArgumentException(
          "expected refuse or add; to skip files, use ADD FILES ... WITH (copied_files = 'skip')");
    }
    return action;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "on" -> true;
      case "false", "off" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
