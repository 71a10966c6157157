package io.wharf.coordinator.settings;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.text.DateOrder;
import io.wharf.text.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The values of all settings, with those that statements read already parsed. Immutable. */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(Map.of());

  private static final int MAX_VALUE_COUNT = 256;

  private final Map<String, String> valuesByName;
  public final ZoneId timeZone;

  /** MDY is also the default, which no user chose, so it does not decide an ambiguous date. */
  public final DateOrder dateOrder;

  public final List<String> searchPath;
  public final Duration statementTimeout;
  public final Duration lockTimeout;
  public final Duration idleInTransactionTimeout;
  public final Duration reservationIdleTimeout;

  /** Zero if the client gets no progress notices. */
  public final Duration progressInterval;

  public final Map<String, String> reportedValues = new HashMap<>();

  private Settings(Map<String, String> valuesByName) {
    this.valuesByName = valuesByName;
    this.timeZone = Setting.parseTimeZone(get(Setting.TIME_ZONE));
    this.dateOrder =
        get(Setting.DATE_STYLE).endsWith("DMY")
            ? DateOrder.DMY
            : get(Setting.DATE_STYLE).endsWith("YMD") ? DateOrder.YMD : DateOrder.UNSPECIFIED;
    this.searchPath = List.copyOf(SearchPaths.parseNames(get(Setting.SEARCH_PATH)));
    this.statementTimeout = Setting.parseDuration(get(Setting.STATEMENT_TIMEOUT));
    this.lockTimeout = Setting.parseDuration(get(Setting.LOCK_TIMEOUT));
    this.idleInTransactionTimeout = Setting.parseDuration(get(Setting.IDLE_IN_TRANSACTION_TIMEOUT));
    this.reservationIdleTimeout = Setting.parseDuration(get(Setting.RESERVATION_IDLE_TIMEOUT));
    this.progressInterval =
        Set.of("warning", "error").contains(get(Setting.get("client_min_messages")))
            ? Duration.ZERO
            : Setting.parseDuration(get(Setting.PROGRESS_INTERVAL));
    Setting.ALL.stream()
        .filter(Setting::reported)
        .forEach(setting -> reportedValues.put(setting.name(), get(setting)));
  }

  /** Applies the parameters of a startup message, with those inside {@code options}. */
  public Settings withStartupParameters(Map<String, String> parameters) {
    Settings settings = this;
    Map<Setting, String> values = StartupParameters.parseSettings(parameters);
    // Drivers accumulate notices in memory, so only psql gets progress by default.
    if ("psql".equals(values.get(Setting.get("application_name")))) {
      values.putIfAbsent(Setting.PROGRESS_INTERVAL, "5s");
    }
    for (Map.Entry<Setting, String> entry : values.entrySet()) {
      Setting setting = entry.getKey();
      settings = settings.with(setting, setting.normalize(entry.getValue()));
    }
    return settings;
  }

  /** Applies a value that ALTER ROLE has stored. */
  public Settings withRoleDefault(Setting setting, String value) {
    if (setting.equals(Setting.TIME_ZONE) && !TimeZones.isOnlyAbbreviation(value)) {
      return with(setting, setting.normalize(value));
    }
    return with(
        setting, setting.equals(Setting.SEARCH_PATH) ? SearchPaths.quoteStoredNames(value) : value);
  }

  public String get(Setting setting) {
    return valuesByName.getOrDefault(setting.name(), setting.defaultValue());
  }

  /** Returns false for a custom setting that has never had a value. */
  public boolean isDefined(Setting setting) {
    return !setting.isCustom() || valuesByName.containsKey(setting.name());
  }

  /** Returns the value that SHOW reports, or throws 42704. */
  public String getDefinedValue(String name) {
    Setting setting = Setting.get(name);
    if (!isDefined(setting)) {
      throw Setting.createUnrecognizedError(name);
    }
    return get(setting);
  }

  public List<Setting> listDefined() {
    return Stream.concat(
            Setting.ALL.stream(),
            valuesByName.keySet().stream().map(Setting::get).filter(Setting::isCustom))
        .toList();
  }

  public boolean readsFreshSnapshots() {
    return get(Setting.READ_MODE).equals("fresh");
  }

  public boolean isOn(Setting setting) {
    return get(setting).equals("on");
  }

  public Settings with(Setting setting, String value) {
    if (setting.equals(Setting.DATE_STYLE) && value.equals("ISO")) {
      return this;
    }
    if (get(setting).equals(value) && isDefined(setting)) {
      return this;
    }
    if (valuesByName.size() >= MAX_VALUE_COUNT && !isDefined(setting)) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "cannot define parameter \"%s\": a session can set at most %d parameters",
          setting.name(),
          MAX_VALUE_COUNT);
    }
    Map<String, String> values = new HashMap<>(valuesByName);
    values.put(setting.name(), value);
    return new Settings(values);
  }

  public Conventions getConventions() {
    return new Conventions(timeZone, dateOrder);
  }
}
