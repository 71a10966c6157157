package io.wharf.protocol.cache;

import io.wharf.rpc.Request;
import java.util.Map;

/**
 * Asks whether a node's process still needs a {@link RetainCachedFiles} for one of these purges.
 *
 * @param purgeSequences by table id
 */
public record HasMissedPurge(Map<Long, Long> purgeSequences) implements Request<Boolean> {}
