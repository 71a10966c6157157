package io.wharf.coordinator.settings;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the settings in a start-up message. */
final class StartupParameters {
  private static final Set<String> OTHER_NAMES = Set.of("user", "database", "options");
  private static final Pattern ARGUMENT = Pattern.compile("(?s)(?:\\\\.|\\S)++");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?s)(?:-c|--)([^=]+)=(.*)");

  private StartupParameters() {}

  /** As in PostgreSQL, a parameter overrides the same setting in {@code options}. */
  static Map<Setting, String> parseSettings(Map<String, String> parameters) {
    Map<Setting, String> values = parseOptions(parameters.getOrDefault("options", ""));
    parameters.forEach(
        (name, value) -> {
          if (!OTHER_NAMES.contains(name)) {
            values.put(Setting.get(name), value);
          }
        });
    return values;
  }

  /** Arguments are separated by white space, which a backslash escapes. */
  private static Map<Setting, String> parseOptions(String options) {
    Map<Setting, String> values = new LinkedHashMap<>();
    Iterator<String> arguments =
        ARGUMENT
            .matcher(options)
            .results()
            .map(argument -> argument.group().replaceAll("(?s)\\\\(.)", "$1"))
            .iterator();
    while (arguments.hasNext()) {
      String argument = arguments.next();
      String option =
          argument.equals("-c") && arguments.hasNext() ? argument + arguments.next() : argument;
      Matcher assignment = ASSIGNMENT.matcher(option);
      if (!assignment.matches()) {
        throw WharfException.format(
            SqlState.SYNTAX_ERROR,
            "invalid argument \"%s\" in start-up parameter \"options\": expected -c name=value or --name=value",
            option);
      }
      values.put(Setting.get(assignment.group(1).replace('-', '_')), assignment.group(2));
    }
    return values;
  }
}
