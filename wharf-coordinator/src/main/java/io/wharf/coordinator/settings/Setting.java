package io.wharf.coordinator.settings;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run-time parameter.
 *
 * @param reported whether ParameterStatus announces its changes
 * @param normalizer returns a value's canonical spelling, or throws; null if the setting is
 *     read-only
 */
public record Setting(
    String name,
    String defaultValue,
    boolean reported,
    @Nullable UnaryOperator<String> normalizer) {

  private static final int MAX_CUSTOM_VALUE_LENGTH = 16 << 10;

  /** The prefix {@code wharf} is reserved, so that a misspelled setting is an error. */
  private static final Pattern CUSTOM_NAME =
      Pattern.compile("(?!wharf\\.)[\\w$]{1,63}\\.[\\w$.]{1,191}");

  private static final Pattern HOUR_COUNT = Pattern.compile("\\s*+[+-]?(\\d++\\.?\\d*+|\\.\\d++)");
  private static final Pattern SIZE = Pattern.compile("(\\d{1,10}) *(kB|MB|GB|TB)?");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|d)?");

  public static final Setting SERVER_VERSION = new Setting("server_version", "17.0", true, null);
  public static final Setting TIME_ZONE =
      new Setting("TimeZone", "UTC", true, Setting::normalizeTimeZone);
  public static final Setting DATE_STYLE =
      new Setting("DateStyle", "ISO, MDY", true, Setting::normalizeDateStyle);
  public static final Setting SEARCH_PATH =
      new Setting("search_path", "\"$user\", public", false, Setting::validateSearchPath);
  public static final Setting ROLE = new Setting("role", "none", false, text -> text);
  public static final Setting STATEMENT_TIMEOUT =
      new Setting("statement_timeout", "0", false, Setting::validateDuration);
  public static final Setting TEMP_FILE_LIMIT =
      new Setting("temp_file_limit", "100GB", false, Setting::validateSizeLimit);
  public static final Setting LOCK_TIMEOUT =
      new Setting("lock_timeout", "0", false, Setting::validateDuration);
  public static final Setting IDLE_IN_TRANSACTION_TIMEOUT =
      new Setting("idle_in_transaction_session_timeout", "0", false, Setting::validateDuration);
  public static final Setting DEFAULT_ISOLATION =
      new Setting(
          "default_transaction_isolation",
          "read committed",
          false,
          choose("read uncommitted", "read committed", "repeatable read", "serializable"));
  public static final Setting DEFAULT_READ_ONLY =
      new Setting("default_transaction_read_only", "off", true, Setting::normalizeBoolean);
  public static final Setting ISOLATION =
      new Setting("transaction_isolation", "read committed", false, null);
  public static final Setting READ_ONLY = new Setting("transaction_read_only", "off", false, null);
  public static final Setting READ_MODE =
      new Setting("wharf.read_mode", "fresh", false, choose("fresh", "last_known"));
  public static final Setting IDEMPOTENCY_KEY =
      new Setting("wharf.idempotency_key", "", false, UnaryOperator.identity());
  public static final Setting REPORT_VERSIONS =
      new Setting("wharf.report_versions", "off", false, Setting::normalizeBoolean);
  public static final Setting LOAD_SHEDDING =
      new Setting("wharf.load_shedding", "on", false, Setting::normalizeBoolean);
  public static final Setting IGNORE_ERASURES =
      new Setting("wharf.ignore_erasures", "off", false, Setting::normalizeBoolean);
  public static final Setting RESULT_SPOOL_LIMIT =
      new Setting("wharf.result_spool_limit", "1GB", false, Setting::validateSizeLimit);
  public static final Setting RESULT_CACHE =
      new Setting("wharf.result_cache", "on", false, Setting::normalizeBoolean);

  public static final Setting PROGRESS_INTERVAL =
      new Setting("wharf.progress_interval", "0", false, Setting::validateDuration);

  /**
   * Lets a transaction review a long write before its COMMIT, without a conflict. It is zero by
   * default, because other writers of the reserved rows wait meanwhile. See journal/revert.md.
   */
  public static final Setting RESERVATION_IDLE_TIMEOUT =
      new Setting(
          "wharf.reservation_idle_timeout", "0", false, Setting::validateReservationTimeout);

  public static final List<Setting> ALL =
      List.of(
          SERVER_VERSION,
          TIME_ZONE,
          SEARCH_PATH,
          ROLE,
          STATEMENT_TIMEOUT,
          LOCK_TIMEOUT,
          TEMP_FILE_LIMIT,
          IDLE_IN_TRANSACTION_TIMEOUT,
          DEFAULT_ISOLATION,
          DEFAULT_READ_ONLY,
          ISOLATION,
          READ_ONLY,
          READ_MODE,
          IDEMPOTENCY_KEY,
          REPORT_VERSIONS,
          LOAD_SHEDDING,
          RESULT_CACHE,
          RESULT_SPOOL_LIMIT,
          IGNORE_ERASURES,
          PROGRESS_INTERVAL,
          RESERVATION_IDLE_TIMEOUT,
          new Setting("application_name", "", true, text -> text),
          new Setting("bytea_output", "hex", false, choose("hex")),
          new Setting(
              "client_encoding",
              "UTF8",
              true,
              text ->
                  requireMatch(
                      text.replaceAll("\\P{Alnum}", ""), "(?i)utf8|unicode|sqlascii", "UTF8")),
          new Setting(
              "client_min_messages",
              "notice",
              false,
              choose("debug", "log", "notice", "warning", "error")),
          DATE_STYLE,
          new Setting("extra_float_digits", "1", false, choose("1", "2", "3")),
          new Setting("in_hot_standby", "off", true, null),
          new Setting("integer_datetimes", "on", true, null),
          new Setting("IntervalStyle", "postgres", true, choose("postgres")),
          new Setting("jit", "off", false, choose("off")),
          new Setting("max_identifier_length", "63", false, null),
          new Setting("max_index_keys", "32", false, null),
          new Setting("default_table_access_method", "wharf", false, null),
          new Setting("password_encryption", "scram-sha-256", false, choose("scram-sha-256")),
          new Setting("row_security", "on", false, Setting::normalizeBoolean),
          new Setting("server_encoding", "UTF8", true, null),
          new Setting("server_version_num", "170000", false, null),
          new Setting("standard_conforming_strings", "on", true, choose("on")));

  private static final Map<String, Setting> BY_NAME =
      ALL.stream()
          .collect(
              Collectors.toMap(
                  setting -> setting.name().toLowerCase(Locale.ROOT), setting -> setting));

  /**
   * Returns null unless {@code name}, in any letter case, is built in or valid for a custom
   * setting.
   */
  public static @Nullable Setting find(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    Setting builtIn = BY_NAME.get(lowerCaseName);
    return builtIn == null && CUSTOM_NAME.matcher(lowerCaseName).matches()
        ? new Setting(lowerCaseName, "", false, Setting::validateCustomValue)
        : builtIn;
  }

  /** Returns whether a client defines this setting, by giving it a value. */
  boolean isCustom() {
    return !BY_NAME.containsKey(name.toLowerCase(Locale.ROOT));
  }

  static WharfException createUnrecognizedError(String name) {
    return WharfException.format(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name);
  }

  public static Setting get(String name) {
    Setting setting = find(name);
    if (setting == null) {
      throw createUnrecognizedError(name);
    }
    return setting;
  }

  /** Returns the canonical spelling of {@code text}, or throws the error that SET reports. */
  public String normalize(String text) {
    if (normalizer == null) {
      throw WharfException.format(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"%s\" cannot be changed", name);
    }
    try {
      return normalizer.apply(text);
    } catch (IllegalArgumentException | WharfException e) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\": %s".formatted(name, text, e.getMessage()),
          e);
    }
  }

  /** Like {@link #normalize(String)} for the list of values of a SET statement. */
  public String normalize(List<String> values) {
    return normalize(
        equals(SEARCH_PATH) ? SearchPaths.formatNames(values) : String.join(", ", values));
  }

  /** A number gets a name, because AT TIME ZONE would read it with the opposite sign. */
  private static String normalizeTimeZone(String text) {
    ZoneId zone = parseTimeZone(text);
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    if (TimeZones.isOnlyAbbreviation(text)) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"TimeZone\": \"%s\" is an ambiguous abbreviation: use a name such as America/Los_Angeles",
          text);
    }
    return HOUR_COUNT.matcher(text).matches() && zone instanceof ZoneOffset offset
        ? TimeZones.formatPosixName(offset)
        : text;
  }

  /** A number is hours east of UTC, unlike in zone names. */
  public static ZoneId parseTimeZone(String text) {
    return HOUR_COUNT.matcher(text).matches()
        ? TimeZones.createOffset((int) (Double.parseDouble(text) * 3600))
        : TimeZones.parseSessionZone(text);
  }

  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected an integer with an optional unit: ms, s, min, h or d");
    }
    long amount = Long.parseLong(matcher.group(1));
    return switch (Objects.requireNonNullElse(matcher.group(2), "ms")) {
      case "s" -> Duration.ofSeconds(amount);
      case "min" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      case "d" -> Duration.ofDays(amount);
      default -> Duration.ofMillis(amount);
    };
  }

  /** Returns the bytes of a size whose default unit is kB. -1 stands for no limit. */
  public static long parseSizeLimit(String text) {
    if (text.equals("-1")) {
      return Long.MAX_VALUE;
    }
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected -1, or an integer with an optional unit: kB, MB, GB or TB");
    }
    int shift =
        10
            + 10
                * List.of("kB", "MB", "GB", "TB")
                    .indexOf(Objects.requireNonNullElse(matcher.group(2), "kB"));
    return Math.min(Long.parseLong(matcher.group(1)), Long.MAX_VALUE >> shift) << shift;
  }

  private static String validateCustomValue(String text) {
    if (text.length() > MAX_CUSTOM_VALUE_LENGTH) {
      throw new IllegalArgumentException(
          "expected at most " + MAX_CUSTOM_VALUE_LENGTH + " characters");
    }
    return text;
  }

  private static String validateSearchPath(String text) {
    List<String> _ = SearchPaths.parseNames(text);
    return text;
  }

  private static String validateSizeLimit(String text) {
    long _ = parseSizeLimit(text);
    return text;
  }

  private static String validateReservationTimeout(String text) {
    if (parseDuration(text).compareTo(Duration.ofHours(1)) > 0) {
      throw new IllegalArgumentException("expected at most 1h");
    }
    return text;
  }

  private static String validateDuration(String text) {
    if (parseDuration(text).toMillis() > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("expected at most " + Integer.MAX_VALUE + " ms");
    }
    return text;
  }

  /**
   * Returns "ISO" if {@code text} has no order, for which {@link Settings#with} keeps the present
   * one.
   */
  private static String normalizeDateStyle(String text) {
    String style = text.toUpperCase(Locale.ROOT);
    if (!style.matches("ISO|(ISO, *)?(MDY|DMY|YMD)")) {
      throw new IllegalArgumentException("expected ISO, with the order MDY, DMY or YMD");
    }
    return style.equals("ISO") ? style : "ISO, " + style.substring(style.length() - 3);
  }

  private static String normalizeBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "1" -> "on";
      case "off", "false", "no", "0" -> "off";
      default -> throw new IllegalArgumentException("expected on or off");
    };
  }

  private static String requireMatch(String text, String pattern, String canonicalValue) {
    if (!text.matches(pattern)) {
      throw new IllegalArgumentException("only " + canonicalValue + " is supported");
    }
    return canonicalValue;
  }

  private static UnaryOperator<String> choose(String... values) {
    return text ->
        Stream.of(values)
            .filter(text::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("expected one of " + String.join(", ", values)));
  }
}
