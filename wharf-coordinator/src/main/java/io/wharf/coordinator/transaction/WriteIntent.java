package io.wharf.coordinator.transaction;

/**
 * A statement that is about to write, as an idempotency key sees it.
 *
 * @param textDigest of its tokens
 * @param argumentDigest of its parameters and its target
 * @param operation its command and target tables, which the statements of a batch share
 * @param isDurable false if it changes only temporary tables, or is DDL that found nothing to do
 * @param isIdempotent whether a repetition can do no harm, as with ERASE
 * @param readsClientRows whether it is COPY FROM STDIN, whose rows are not yet known
 */
public record WriteIntent(
    String textDigest,
    String argumentDigest,
    String operation,
    boolean isDurable,
    boolean isIdempotent,
    boolean readsClientRows,
    Delivery delivery) {
  /** How the client sent a statement. */
  public enum Delivery {
    SIMPLE_QUERY,
    PREPARED
  }
}
