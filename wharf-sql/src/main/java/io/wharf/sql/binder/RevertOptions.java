package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a REVERT does with the rows for which the recorded facts do not decide.
 *
 * @param statementId null unless it selects one of the version's commits
 * @param updatedRows for the rows that later commits updated; never {@link Decision#APPLY}
 * @param deletedRows for the rows that the commit deleted
 * @param eraseKeys for the rows whose erase key the commit changed
 * @param reinsertsReplacedRows whether a deleted row comes back even if the commit may have
 *     replaced it by a row that was deleted later
 * @param comparesValues whether a row that has the commit's values again counts as not updated
 */
public record RevertOptions(
    @Nullable String statementId,
    Decision updatedRows,
    Decision deletedRows,
    Decision eraseKeys,
    boolean reinsertsReplacedRows,
    boolean comparesValues) {
  /** The value of an option. */
  public enum Decision {
    REFUSE,
    SKIP,
    APPLY
  }

  private static final List<String> NAMES =
      List.of("statement_id", "updated_rows", "deleted_rows", "erase_keys", "compare_values");

  static RevertOptions parse(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!NAMES.contains(name)) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "unrecognized REVERT option \"%s\": expected one of %s",
            name,
            String.join(", ", NAMES));
      }
    }
    int deletedRows =
        findValueIndex(options, "deleted_rows", "refuse", "skip", "reinsert", "reinsert_all");
    return new RevertOptions(
        options.get("statement_id"),
        Decision.values()[findValueIndex(options, "updated_rows", "refuse", "skip")],
        Decision.values()[Math.min(deletedRows, Decision.APPLY.ordinal())],
        Decision.values()[findValueIndex(options, "erase_keys", "refuse", "skip", "restore")],
        deletedRows > Decision.APPLY.ordinal(),
        findValueIndex(options, "compare_values", "false", "true") == 1);
  }

  /** The first of {@code values} is the default. */
  private static int findValueIndex(Map<String, String> options, String name, String... values) {
    String value = options.getOrDefault(name, values[0]);
    int index = List.of(values).indexOf(value.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for REVERT option \"%s\": expected one of %s",
          value,
          name,
          String.join(", ", values));
    }
    return index;
  }
}
