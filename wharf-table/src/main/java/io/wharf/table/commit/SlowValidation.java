package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.UUID;

/**
 * The refusal of a statement whose validation did not end, although no conflict is known. The log
 * stores only a refusal's SQLSTATE and message, so the message identifies it.
 */
public final class SlowValidation {
  private static final String PREFIX = "could not serialize access: the validation did not end: ";

  private SlowValidation() {}

  public static WharfException createRefusal(UUID statementId, String cause) {
    return WharfException.format(
        SqlState.SERIALIZATION_FAILURE, "%sstatement %s %s", PREFIX, statementId, cause);
  }

  public static boolean isRefusal(WharfException failure) {
    return failure.getSqlState() == SqlState.SERIALIZATION_FAILURE
        && String.valueOf(failure.getMessage()).startsWith(PREFIX);
  }
}
