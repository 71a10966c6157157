package io.wharf.table.idempotency;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up idempotency keys, with a bounded cache of the parts' indexes. Thread-safe.
 *
 * <p>Invariant: a key is reported as absent only if an intact filter or block of every run says so.
 */
public final class KeyFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyFinder.class);

  public static final long DEFAULT_CACHE_BYTES = HeapShare.IDEMPOTENCY_KEYS.getBytes();

  private record PartId(KeyRun run, int index) {
    String getObjectName() {
      return run.getPartName(index);
    }
  }

  private final CommitLog log;
  private final ObjectStore store;
  private final long cacheBytes;
  private final Cache<PartId, KeyPart> parts;
  private volatile List<KeyRun> prefetchedRuns = List.of();

  public KeyFinder(CommitLog log, long cacheBytes) {
    this.log = log;
    this.cacheBytes = cacheBytes;
    store = log.getEnvironment().store();
    parts =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .<PartId, KeyPart>weigher((_, part) -> part.getIndexBytes())
            .executor(Runnable::run)
            .build();
    HeapGuard.addCache(parts, Cache::invalidateAll);
  }

  /**
   * Returns the key with the qualified {@code name}, or null if {@code snapshot} lacks it. If
   * garbage collection has deleted a run of {@code snapshot}, the result is that of a newer one.
   *
   * @param checkedSequence a version that is known to lack the key, or -1
   * @throws WharfException if an object that may hold the key cannot be read
   */
  public IdempotencyKeys.@Nullable Entry findEntry(
      Snapshot snapshot, String name, long checkedSequence) {
    IdempotencyKeys keys = snapshot.getIdempotencyKeys();
    IdempotencyKeys.Entry recent = keys.findRecentEntry(name, snapshot.getRunningMillis());
    List<KeyRun> runs = keys.listRunsAfter(checkedSequence);
    if (recent != null || runs.isEmpty()) {
      return recent;
    }
    try {
      return searchRuns(runs, name).stream()
          .filter(entry -> entry.isRetainedAt(snapshot.getRunningMillis()))
          .findAny()
          .orElse(null);
    } catch (RuntimeException e) {
      WharfException failure = WharfException.from(e);
      if (Corruption.isMissingObject(failure)) {
        Snapshot tail = readTail();
        if (!tail.getIdempotencyKeys().getRuns().containsAll(runs)) {
          return findEntry(tail, name, checkedSequence);
        }
      }
      throw new WharfException(
          failure.getSqlState(),
          "cannot determine whether idempotency key \"%s\" is committed: %s"
              .formatted(name, failure.getMessage()),
          failure);
    }
  }

  /** Loads the indexes of new runs as far as they fit, and evicts those of replaced runs. */
  public void prefetchIndexes() {
    List<KeyRun> runs = log.getLatest().getIdempotencyKeys().getRuns();
    List<KeyRun> previousRuns = prefetchedRuns;
    if (runs.equals(previousRuns)) {
      return;
    }
    prefetchedRuns = runs;
    parts.asMap().keySet().removeIf(id -> !runs.contains(id.run()));
    List<PartId> ids = new ArrayList<>();
    long byteCount = 0;
    for (KeyRun run : runs.reversed()) {
      byteCount += (long) run.partCount() * run.indexBytes();
      if (byteCount <= cacheBytes && !previousRuns.contains(run)) {
        for (int index = 0; index < run.partCount(); index++) {
          ids.add(new PartId(run, index));
        }
      }
    }
    log.getEnvironment().runInParallel(ids, this::prefetchIndex);
  }

  private void prefetchIndex(PartId id) {
    try {
      KeyPart _ = loadIndex(id);
    } catch (IOException | WharfException e) {
      LOGGER.warn("cannot read idempotency keys: {}", Corruption.of(id.getObjectName(), e));
    }
  }

  private Queue<IdempotencyKeys.Entry> searchRuns(List<KeyRun> runs, String name) {
    KeyPart.Hash hash = KeyPart.Hash.of(name);
    List<PartId> candidates = new ArrayList<>();
    for (KeyRun run : runs) {
      PartId id = new PartId(run, hash.getPartIndex(run.partCount()));
      KeyPart cached = parts.getIfPresent(id);
      if (cached == null || cached.mayContain(hash)) {
        candidates.add(id);
      }
    }
    Queue<IdempotencyKeys.Entry> entries = new ConcurrentLinkedQueue<>();
    log.getEnvironment()
        .runInParallel(candidates, id -> entries.addAll(searchPart(id, name, hash)));
    return entries;
  }

  private List<IdempotencyKeys.Entry> searchPart(PartId id, String name, KeyPart.Hash hash)
      throws IOException {
    KeyPart part = loadIndex(id);
    if (!part.mayContain(hash)) {
      return List.of();
    }
    KeyPart.Block block = part.locateBlock(hash, id.run().partCount());
    byte[] bytes = store.getRange(id.getObjectName(), block.offset(), block.length());
    return KeyPart.decodeBlock(id.getObjectName(), block.index(), bytes).stream()
        .filter(stored -> stored.getIdempotencyKey().equals(name))
        .map(IdempotencyCodec::decodeEntry)
        .toList();
  }

  private KeyPart loadIndex(PartId id) throws IOException {
    KeyPart part = parts.getIfPresent(id);
    if (part == null) {
      String objectName = id.getObjectName();
      part = new KeyPart(objectName, store.getRange(objectName, 0, id.run().indexBytes()));
      parts.put(id, part);
    }
    return part;
  }

  private Snapshot readTail() {
    try {
      return log.readToTail();
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }
}
