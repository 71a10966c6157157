package io.wharf.sql.expression;

import java.time.ZoneId;

/**
 * The session state that expressions read. It is constant during a statement, on every node.
 *
 * @param transactionMicroseconds the value of {@code now()}
 */
public record EvaluationContext(ZoneId timeZone, long transactionMicroseconds) {}
