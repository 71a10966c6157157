package io.wharf.exec.pipeline;

/**
 * What one operator of one task did.
 *
 * @param rowCount the rows that it produced
 * @param byteCount their size, uncompressed
 * @param nanos the time of all threads in this operator, without its inputs and its consumer
 */
public record OperatorStatistics(long rowCount, long byteCount, long nanos) {}
