package io.wharf.coordinator.workload;

import io.wharf.coordinator.settings.Setting;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.MemoryQuota;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The limits among a role's settings. They are no session's settings, so SET cannot lift them. */
public final class RoleLimits {
  static final String MAX_RUNNING_STATEMENTS = "wharf.max_running_statements";
  private static final String MAX_MEMORY = "wharf.max_memory";

  private static final String MAX_RUN_TIME = "wharf.max_run_time";
  public static final Set<String> NAMES = Set.of(MAX_RUNNING_STATEMENTS, MAX_MEMORY, MAX_RUN_TIME);

  /** The role settings that only a superuser may change. */
  public static final Set<String> PROTECTED_NAMES =
      Set.of(MAX_RUNNING_STATEMENTS, MAX_MEMORY, MAX_RUN_TIME, Setting.TEMP_FILE_LIMIT.name());

  private static final List<String> MEMORY_UNITS = List.of("MB", "GB", "TB");
  private static final Pattern MEMORY_SIZE = Pattern.compile("([1-9]\\d{0,5}) *([MGT]B)");

  private RoleLimits() {}

  /** Throws 22023 unless {@code text} is a value of the limit {@code name}. */
  public static void validate(String name, String text) {
    if (name.equals(MAX_RUN_TIME)) {
      validateRunTime(text);
      return;
    }
    boolean isMemory = name.equals(MAX_MEMORY);
    if (isMemory ? !MEMORY_SIZE.matcher(text).matches() : !text.matches("[1-9]\\d{0,5}")) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\": expected a positive integer of up to 6 digits%s",
          name,
          text,
          isMemory ? " with the unit MB, GB or TB" : "");
    }
  }

  private static void validateRunTime(String text) {
    try {
      String _ = Setting.STATEMENT_TIMEOUT.normalize(text);
    } catch (WharfException e) {
      throw new WharfException(
          e.getSqlState(),
          String.valueOf(e.getMessage()).replace(Setting.STATEMENT_TIMEOUT.name(), MAX_RUN_TIME),
          e);
    }
  }

  /** Returns zero if the role's statements may run for any time. */
  public static Duration getMaxRunTime(Role role) {
    String text = role.settings().get(MAX_RUN_TIME);
    return text == null ? Duration.ZERO : Setting.parseDuration(text);
  }

  /** Throws 42501 if {@code value} exceeds the default of a {@code role} that is no superuser. */
  public static void requireAllowedTempFileLimit(Role role, String value) {
    Setting setting = Setting.TEMP_FILE_LIMIT;
    String limit = role.settings().getOrDefault(setting.name(), setting.defaultValue());
    if (!role.isAdministrator() && Setting.parseSizeLimit(value) > Setting.parseSizeLimit(limit)) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only a superuser may raise temp_file_limit above %s",
          limit);
    }
  }

  static int getMaxRunningCount(Role role) {
    String text = role.settings().get(MAX_RUNNING_STATEMENTS);
    return text == null ? Integer.MAX_VALUE : Integer.parseInt(text);
  }

  /** Returns null if the role's memory has no limit of its own. */
  public static @Nullable MemoryQuota findMemoryQuota(Role role) {
    String text = role.settings().get(MAX_MEMORY);
    Matcher size = text == null ? null : MEMORY_SIZE.matcher(text);
    if (size == null || !size.matches()) {
      return null;
    }
    int shift = 20 + 10 * MEMORY_UNITS.indexOf(size.group(2));
    return new MemoryQuota(role.name(), Long.parseLong(size.group(1)) << shift);
  }
}
