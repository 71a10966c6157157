package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.store.ReadObjectBlock;
import io.wharf.protocol.store.ShareObjectBlock;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.Transport;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.Ranges;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Serves the new key sets and deletion vectors of a large change from the workers' memory. Each
 * worker reads a small range of many such objects, so the requests grow with the square of the
 * workers, and would exceed the store's request rate. Thread-safe.
 *
 * <p>A writer also sends each block of such an object to the worker that its hash selects. A reader
 * asks that worker, and reads the store after a miss, a failure or a timeout.
 *
 * <p>Invariant: only objects whose names are never reused are shared, so a cached block equals the
 * stored one.
 */
public final class PeerCachingObjectStore extends ForwardingObjectStore implements ManagedCache {
  static final int BLOCK_BYTES = 256 << 10;

  private static final Duration RETENTION = Duration.ofMinutes(2);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);

  /** How long a worker that has failed to answer is not asked. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(5);

  private static final int MAX_STATEMENT_COUNT = 1024;
  private static final byte[] MISS = {};

  private record BlockKey(String name, int blockIndex) {}

  private record StatementKey(long tableId, long startSequence) {
    static StatementKey of(ObjectNames.ParsedName name) {
      return new StatementKey(name.tableId(), name.startSequence());
    }
  }

  private final Transport transport;
  private final long maxBytesPerStatement;
  private final Cache<BlockKey, byte[]> blocks;

  /** The statements for which this node has recently written an object. */
  private final Cache<StatementKey, AtomicLong> sharedBytesByStatement =
      Caffeine.newBuilder()
          .maximumSize(MAX_STATEMENT_COUNT)
          .expireAfterWrite(RETENTION)
          .executor(Runnable::run)
          .build();

  private final Cache<NodeAddress, Boolean> failedPeers =
      Caffeine.newBuilder().expireAfterWrite(FAILURE_RETENTION).executor(Runnable::run).build();

  private volatile Supplier<Roster> rosterSource = () -> Roster.EMPTY;

  /** Registers the handlers that serve up to {@code maxBytes} of blocks to other workers. */
  PeerCachingObjectStore(ObjectStore delegate, Transport transport, long maxBytes) {
    super(delegate);
    this.transport = transport;
    this.maxBytesPerStatement = maxBytes / 2;
    this.blocks =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<BlockKey, byte[]>weigher((_, content) -> content.length)
            .expireAfterWrite(RETENTION)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();
    transport.registerNonBlocking(
        ShareObjectBlock.class,
        request -> {
          blocks.put(new BlockKey(request.name(), request.blockIndex()), request.content());
          return Acknowledgement.INSTANCE;
        });
    transport.registerNonBlocking(ReadObjectBlock.class, this::readBlock);
  }

  /** Until this call, as on a coordinator, every call goes only to the store. */
  void setRosterSource(Supplier<Roster> source) {
    rosterSource = source;
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    List<Roster.Entry> peers = listPeers();
    ObjectNames.ParsedName parsed = peers.isEmpty() ? null : ObjectNames.parse(name);
    if (parsed != null) {
      AtomicLong sharedBytes =
          sharedBytesByStatement.get(StatementKey.of(parsed), _ -> new AtomicLong());
      long size = parts.stream().mapToLong(ByteBuffer::remaining).sum();
      if (isShared(parsed) && sharedBytes.addAndGet(size) <= maxBytesPerStatement) {
        shareBlocks(name, Ranges.concatenate(parts), peers);
      }
    }
    super.put(name, parts);
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    List<Roster.Entry> peers = listPeers();
    ObjectNames.ParsedName parsed =
        peers.isEmpty() || length == 0 || length > BLOCK_BYTES ? null : ObjectNames.parse(name);
    if (parsed == null
        || !isShared(parsed)
        || !FastPath.PEER_OBJECT_CACHE.recordUseIf(
            tryReadPeers(name, offset, length, target, peers))) {
      super.readRange(name, offset, length, target);
    }
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge _ -> blocks.invalidateAll();
      case Drop _ -> {}
    }
  }

  private List<Roster.Entry> listPeers() {
    List<Roster.Entry> workers = rosterSource.get().workers();
    return isRemote() && FastPath.PEER_OBJECT_CACHE.admits(workers.size()) ? workers : List.of();
  }

  /** Key sets are read only while they are new, whereas most deletion vectors are old. */
  private boolean isShared(ObjectNames.ParsedName name) {
    return name.kind() == ObjectNames.Kind.KEYS
        || (name.kind() == ObjectNames.Kind.PUFFIN
            && sharedBytesByStatement.getIfPresent(StatementKey.of(name)) != null);
  }

  private static NodeAddress selectPeer(String name, int blockIndex, List<Roster.Entry> peers) {
    return peers
        .get(Hashing.toBucket(Hashing.mix((long) name.hashCode() + blockIndex), peers.size()))
        .address();
  }

  private void shareBlocks(String name, byte[] content, List<Roster.Entry> peers) {
    for (int start = 0; start < content.length; start += BLOCK_BYTES) {
      int blockIndex = start / BLOCK_BYTES;
      byte[] block =
          Arrays.copyOfRange(content, start, Math.min(content.length, start + BLOCK_BYTES));
      transport.notify(
          selectPeer(name, blockIndex, peers), new ShareObjectBlock(name, blockIndex, block));
    }
  }

  private byte[] readBlock(ReadObjectBlock request) {
    byte[] block = blocks.getIfPresent(new BlockKey(request.name(), request.blockIndex()));
    return block == null || request.length() > block.length - request.offset()
        ? MISS
        : Arrays.copyOfRange(block, request.offset(), request.offset() + request.length());
  }

  private boolean tryReadPeers(
      String name, long offset, int length, byte[] target, List<Roster.Entry> peers) {
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    for (long position = offset; position < offset + length; ) {
      int blockIndex = (int) (position / BLOCK_BYTES);
      int blockOffset = (int) (position % BLOCK_BYTES);
      int partLength = (int) Math.min(BLOCK_BYTES - blockOffset, offset + length - position);
      replies.add(
          callPeer(
              selectPeer(name, blockIndex, peers),
              new ReadObjectBlock(name, blockIndex, blockOffset, partLength)));
      position += partLength;
    }
    int readLength = 0;
    for (CompletableFuture<byte[]> reply : replies) {
      byte[] part = reply.join();
      System.arraycopy(part, 0, target, readLength, part.length);
      readLength += part.length;
    }
    return readLength == length;
  }

  private CompletableFuture<byte[]> callPeer(NodeAddress peer, ReadObjectBlock request) {
    if (failedPeers.getIfPresent(peer) != null) {
      return CompletableFuture.completedFuture(MISS);
    }
    return transport
        .callNonBlocking(peer, request)
        .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              failedPeers.put(peer, true);
              return MISS;
            });
  }
}
