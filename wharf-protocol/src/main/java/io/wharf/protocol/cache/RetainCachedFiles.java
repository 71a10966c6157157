package io.wharf.protocol.cache;

import io.wharf.rpc.Request;
import java.util.Map;

/**
 * Makes a node drop from its memory and disk caches everything but the content of live files, and
 * what derives from unaffected tables alone. The reply names the directory that it has cleared.
 *
 * @param snapshotSequence the snapshot whose files and objects are listed
 * @param fileIds sorted
 * @param objectHashes sorted; see {@code DiskCache.hashObjectName}
 * @param unaffectedTableIds sorted; the live tables, without those that this request purges
 * @param purgeSequences of the purges that this completes, by table id
 */
public record RetainCachedFiles(
    long snapshotSequence,
    long[] fileIds,
    long[] objectHashes,
    long[] unaffectedTableIds,
    Map<Long, Long> purgeSequences)
    implements Request<LocalDirectoryId> {}
