package io.wharf.error;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client with a SQLSTATE. */
public class WharfException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlState sqlState;
  private int position;

  public WharfException(SqlState sqlState, String message) {
    this(sqlState, message, null);
  }

  public WharfException(SqlState sqlState, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.sqlState = sqlState;
  }

  private WharfException(SqlState sqlState, String message, boolean hasStackTrace) {
    super(message, null, /* enableSuppression= */ true, hasStackTrace);
    this.sqlState = sqlState;
  }

  /** For errors that a caller may catch once for each row, as TRY_CAST does. */
  public static WharfException createWithoutStackTrace(SqlState sqlState, String message) {
    return new WharfException(sqlState, message, /* hasStackTrace= */ false);
  }

  @FormatMethod
  public static WharfException format(
      SqlState sqlState, String format, @Nullable Object... arguments) {
    return new WharfException(sqlState, String.format(Locale.ROOT, format, arguments));
  }

  /** Unwraps the wrappers of futures, and gives any other failure a SQLSTATE. */
  public static WharfException from(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case WharfException exception -> exception;
      case CompletionException _, ExecutionException _, UncheckedIOException _ when cause != null ->
          from(cause);
      case IOException _ -> new WharfException(SqlState.IO_ERROR, failure.toString(), failure);
      case CancellationException _, InterruptedException _ ->
          new WharfException(SqlState.QUERY_CANCELED, "statement was canceled", failure);
      case OutOfMemoryError _ ->
          new WharfException(SqlState.OUT_OF_MEMORY, failure.toString(), failure);
      case StackOverflowError _ ->
          new WharfException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", failure);
      default -> new WharfException(SqlState.INTERNAL_ERROR, failure.toString(), failure);
    };
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  /** Returns the 1-based character index in the statement text, or 0 if there is none. */
  public int getPosition() {
    return position;
  }

  /** Sets the 1-based character index of the error unless one is already set. */
  public WharfException withPosition(int characterIndex) {
    if (position == 0) {
      position = characterIndex;
    }
    return this;
  }
}
