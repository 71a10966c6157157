package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.KeySet;
import io.wharf.exec.scan.KeySetStore;
import io.wharf.memory.HeapShare;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.maintenance.MergeKeyRuns;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * The key sets that read sets name. Every commit is checked against the live reservations, so a
 * node keeps their key sets decoded while they are in use. Thread-safe.
 */
public final class StoredKeySets implements ManagedCache {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** A merge holds its keys as read, as sliced, and in two levels of unions: 32 bytes each. */
  private static final int MERGED_KEYS_PER_MEBIBYTE = (1 << 20) / 32;

  private final int mergeMebibytes;

  /** A coordinator sends several merges to each worker of a small cluster at once. */
  private final Semaphore mergePermits;

  private final KeySetStore keySetStore;
  private final LoadingCache<String, KeySet> keySetsByName;

  StoredKeySets(ObjectStore store) {
    this(store, HeapShare.KEY_SET_UNIONS.getBytes());
  }

  /** Concurrent merges share {@code mergeBytes}, and a larger one runs alone. */
  StoredKeySets(ObjectStore store, long mergeBytes) {
    mergeMebibytes = Math.clamp(mergeBytes >> 20, 1, Integer.MAX_VALUE);
    mergePermits = new Semaphore(mergeMebibytes, true);
    keySetStore = new KeySetStore(store);
    keySetsByName =
        Caffeine.newBuilder()
            .softValues()
            .expireAfterAccess(IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .build(
                name ->
                    keySetStore.open(readKeySet(store, name), HeapShare.STORED_KEY_SET.getBytes()));
  }

  /** Stores a serialized key set, and returns the object's name. */
  public static String writeKeySet(
      ObjectStore store, long tableId, long startSequence, byte[] serialized) {
    String name = ObjectNames.create(tableId, startSequence, ObjectNames.Kind.KEYS);
    try {
      store.put(
          name,
          List.of(
              ByteBuffer.wrap(
                  Envelope.KEY_SET.wrap(BytesValue.of(ByteString.copyFrom(serialized))))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return name;
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge _ -> keySetsByName.invalidateAll();
      case Drop _ -> {}
    }
  }

  KeySet getKeySet(String name) {
    return keySetsByName.get(name);
  }

  byte[] mergeRuns(MergeKeyRuns request) {
    List<KeySet> runs = request.runs().stream().map(KeySet::deserialize).toList();
    return mergeRange(
            runs,
            request.low(),
            request.high(),
            request.tableId(),
            request.statement().startSequence())
        .serialize();
  }

  /** Stores the keys in [low, high] of {@code runs} as one object of a table. */
  KeySet mergeRange(List<KeySet> runs, long low, long high, long tableId, long startSequence) {
    int permitCount =
        Math.clamp(
            runs.stream().mapToLong(KeySet::getSize).sum() / MERGED_KEYS_PER_MEBIBYTE,
            1,
            mergeMebibytes);
    MorselScheduler.callBlocking(
        () -> {
          mergePermits.acquireUninterruptibly(permitCount);
          return permitCount;
        });
    try {
      return keySetStore.write(
          keySetStore.mergeRange(runs, low, high),
          KeySetStore.SCANNED_CHUNK_KEYS,
          tableId,
          startSequence);
    } finally {
      mergePermits.release(permitCount);
    }
  }

  private static KeySet readKeySet(ObjectStore store, String name) throws IOException {
    byte[] stored = store.get(name);
    if (stored == null) {
      throw WharfException.format(SqlState.SNAPSHOT_TOO_OLD, "key set %s has been collected", name);
    }
    return KeySet.deserialize(
        Envelope.KEY_SET.unwrap(name, stored, BytesValue.parser()).getValue().toByteArray());
  }
}
