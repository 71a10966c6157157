package io.wharf.protocol.cache;

import io.wharf.rpc.Request;
import java.util.Map;

/**
 * Makes a node drop from its memory and disk caches everything but the content of live files. The
 * reply names the directory that it has cleared.
 *
 * @param fileIds sorted
 * @param objectHashes sorted; see {@code DiskCache.hashObjectName}
 * @param purgeSequences of the purges that this completes, by table id
 */
public record RetainCachedFiles(long[] fileIds, long[] objectHashes, Map<Long, Long> purgeSequences)
    implements Request<LocalDirectoryId> {}
