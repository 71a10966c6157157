package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.scheduler.Cancellation;
import java.util.function.Supplier;

/**
 * Gives a session's statement the plan memory for the views and the tables' columns that it
 * expands. Only binding reveals their length, so a statement that exceeds its allowance starts
 * again with a larger one. Confined to the session's thread.
 *
 * <p>Invariant: a statement waits only while it holds no view memory and no admission slot, and
 * starts again only before it has had an effect.
 */
final class ViewMemory {
  private static final int FREE_TEXT_LENGTH = 8 << 10;

  /** The allowance doubles by up to this much, so that many nested views cause few restarts. */
  private static final int MAX_SPARE_TEXT_LENGTH = 512 << 10;

  /** Not a {@code WharfException}, which the binder may take for the error of a broken view. */
  private static final class AllowanceExceededException extends RuntimeException {
    final int textLength;

    AllowanceExceededException(int textLength) {
      super(null, null, false, false);
      this.textLength = textLength;
    }
  }

  private final ClientChannel channel;
  private int allowedTextLength;
  private boolean isBinding;

  ViewMemory(ClientChannel channel) {
    this.channel = channel;
  }

  /** Calls {@code statement}, again if its {@link #callBinder} needs more memory. */
  <T> T callStatement(String userName, Cancellation cancellation, Supplier<T> statement) {
    allowedTextLength = FREE_TEXT_LENGTH;
    while (true) {
      try {
        return allowedTextLength == FREE_TEXT_LENGTH
            ? statement.get()
            : channel.callWithViewMemory(
                userName, allowedTextLength, cancellation::throwIfRequested, statement);
      } catch (AllowanceExceededException e) {
        allowedTextLength =
            Math.max(
                e.textLength,
                allowedTextLength + Math.min(allowedTextLength, MAX_SPARE_TEXT_LENGTH));
      }
    }
  }

  /** Calls {@code binder}, within {@link #callStatement} and before the statement runs. */
  <T> T callBinder(Supplier<T> binder) {
    isBinding = true;
    try {
      return binder.get();
    } finally {
      isBinding = false;
    }
  }

  /** Abandons the binding unless its views may have {@code textLength} characters together. */
  void requireTextLength(int textLength) {
    if (isBinding && textLength > allowedTextLength) {
      throw new AllowanceExceededException(textLength);
    }
  }
}
