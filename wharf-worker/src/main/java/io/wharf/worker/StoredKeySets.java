package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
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

/**
 * The key sets that read sets name. Every commit is checked against the live reservations, so a
 * node keeps their key sets decoded while they are in use. Thread-safe.
 */
public final class StoredKeySets implements ManagedCache {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final KeySetStore keySetStore;
  private final LoadingCache<String, KeySet> keySetsByName;

  StoredKeySets(ObjectStore store) {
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
    return keySetStore
        .write(
            keySetStore.mergeRange(runs, request.low(), request.high()),
            KeySetStore.SCANNED_CHUNK_KEYS,
            request.tableId(),
            request.statement().startSequence())
        .serialize();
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
