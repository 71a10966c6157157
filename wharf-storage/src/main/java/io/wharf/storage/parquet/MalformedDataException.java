package io.wharf.storage.parquet;

import com.google.errorprone.annotations.FormatMethod;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.Locale;

/** Bytes that violate the format. Entry points add the file's name and report it as XX001. */
final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  @FormatMethod
  MalformedDataException(String format, Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments));
  }

  MalformedDataException(String structureName, Exception cause) {
    super(structureName + " cannot be decoded: " + cause.getMessage(), cause);
  }

  WharfException toCorruptionError(String location) {
    return new WharfException(
        SqlState.DATA_CORRUPTED, location + " is corrupt: " + getMessage(), this);
  }
}
