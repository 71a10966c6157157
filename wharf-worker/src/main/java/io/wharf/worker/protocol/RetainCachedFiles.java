package io.wharf.worker.protocol;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;

/**
 * Makes a node drop from its memory and disk caches everything but the content of live files.
 *
 * @param fileIds sorted
 * @param objectHashes sorted; see {@code DiskCachingObjectStore.hashObjectName}
 */
public record RetainCachedFiles(long[] fileIds, long[] objectHashes)
    implements Request<Acknowledgement> {}
