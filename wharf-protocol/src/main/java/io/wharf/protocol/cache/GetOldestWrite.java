package io.wharf.protocol.cache;

import io.wharf.rpc.Request;

/**
 * Asks a coordinator for the lowest sequence at which one of its open transactions began to write.
 * The answer is {@link Long#MAX_VALUE} if none has.
 */
public record GetOldestWrite() implements Request<Long> {}
