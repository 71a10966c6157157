package io.wharf.sql.plan;

import io.wharf.text.DateOrder;
import java.time.ZoneId;

/**
 * The session state that expressions read. It is constant during a statement, on every node.
 *
 * @param transactionMicroseconds the value of {@code now()}
 */
public record EvaluationContext(
    ZoneId timeZone, DateOrder dateOrder, long transactionMicroseconds) {
  /** The settings that can change a result, which are therefore a part of every cache key. */
  public record Conventions(ZoneId timeZone, DateOrder dateOrder) {}

  public Conventions getConventions() {
    return new Conventions(timeZone, dateOrder);
  }
}
