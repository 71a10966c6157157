package io.wharf.protocol.cache;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;

/**
 * Makes a node drop the content of some files from its memory and disk caches.
 *
 * @param fileIds sorted
 * @param objectHashes sorted; see {@code DiskCache.hashObjectName}
 */
public record EvictCachedFiles(long[] fileIds, long[] objectHashes)
    implements Request<Acknowledgement> {}
