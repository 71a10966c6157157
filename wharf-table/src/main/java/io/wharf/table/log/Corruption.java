package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.nio.file.NoSuchFileException;

/** An object that is missing, unreadable or corrupt. */
public record Corruption(String objectName, String cause) {
  public static Corruption of(String objectName, Exception failure) {
    WharfException error = WharfException.from(failure);
    return new Corruption(
        objectName, isMissingObject(error) ? "missing" : String.valueOf(error.getMessage()));
  }

  public static boolean isMissingObject(WharfException error) {
    return error.getSqlState() == SqlState.UNDEFINED_FILE
        || error.getCause() instanceof NoSuchFileException;
  }

  @Override
  public String toString() {
    return objectName + ": " + cause;
  }
}
