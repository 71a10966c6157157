package io.wharf.worker;

import io.wharf.error.WharfException;
import io.wharf.exec.cache.DiskCache;
import io.wharf.exec.cache.DiskCacheSweeper;
import io.wharf.exec.cache.StoreReader;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.LocalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.Environment;
import io.wharf.table.backup.FormerNodes;
import io.wharf.table.log.LogPositionFile;
import io.wharf.table.log.WarehouseIds;
import io.wharf.thread.BackgroundThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What coordinators and workers have in common: the store, the RPC endpoint and the task service.
 */
public record Node(
    ObjectStore store,
    PeerCachingObjectStore peerStore,
    StoreReader storeReader,
    ExternalFiles externalFiles,
    RpcNode rpc,
    CacheRegistry caches,
    TaskService tasks,
    NodeReporter reporter,
    SharedStoreCheck storeCheck)
    implements AutoCloseable {
  /** Opens and checks the store. The caller registers its own handlers, and then listens. */
  public static Node open(NodeConfiguration configuration) throws IOException {
    return open(
        configuration, ObjectStores.open(configuration.storeUri(), configuration.s3Options()));
  }

  /** Uses {@code directStore}, which the node closes, for the configuration's store URI. */
  public static Node open(NodeConfiguration configuration, ObjectStore directStore)
      throws IOException {
    ObjectStores.verifyPutIfAbsent(directStore);
    UUID storedId = findWarehouseId(configuration, directStore);
    // A worker whose store has no warehouse gets an id that no other node has.
    UUID warehouseId = storedId == null ? UUID.randomUUID() : storedId;
    LocalDirectoryId directoryId =
        LocalDirectoryId.of(configuration.address(), configuration.localDirectory());
    DiskCacheSweeper sweeper =
        new DiskCacheSweeper(configuration.localDirectory().resolve("cache"));
    DiskRegistration disk = DiskRegistration.open(configuration.localDirectory());
    if (storedId != null) {
      FormerNodes.registerClusterOf(directStore, directoryId.getObjectName());
      disk.register(directStore, directoryId, sweeper);
    }
    RpcNode rpc =
        new RpcNode(
            configuration.address(), warehouseId, configuration.secret(), configuration.tls());
    boolean isRemote = "s3".equals(configuration.storeUri().getScheme());
    MeteredObjectStore meteredStore =
        new MeteredObjectStore(
            isRemote || directStore instanceof DirectoryObjectStore
                ? new WarehouseCheckingStore(directStore, warehouseId, isRemote)
                : directStore);
    ObjectStore store =
        isRemote
            ? new RelayingObjectStore(meteredStore, rpc, configuration.coordinators())
            : meteredStore;
    Path spillDirectory =
        LocalFiles.createPrivateDirectory(configuration.localDirectory().resolve("spill"));
    try (Stream<Path> staleFiles = Files.list(spillDirectory)) {
      for (Path file : staleFiles.toList()) {
        Files.delete(file);
      }
    }

    ExternalFiles externalFiles = new ExternalFiles(configuration.s3Options());
    PeerCachingObjectStore peerStore =
        new PeerCachingObjectStore(store, rpc, configuration.queryMemoryBytes() / 32);
    ObjectStore scannedStore = new AdoptingObjectStore(peerStore, externalFiles);
    if (configuration.diskCacheBytes() == 0) {
      deleteCacheFiles(sweeper);
    }
    StoreReader storeReader =
        new StoreReader(
            scannedStore,
            isRemote,
            configuration.diskCacheBytes() > 0
                ? new DiskCache(
                    sweeper.directory(), warehouseId.toString(), configuration.diskCacheBytes())
                : null,
            BackgroundThreads::execute);
    CacheRegistry caches = new CacheRegistry(directoryId);
    TaskService tasks =
        new TaskService(
            configuration, rpc, scannedStore, storeReader, caches, externalFiles, spillDirectory);
    caches.registerCache(sweeper);
    caches.registerCache(peerStore);
    return new Node(
        store,
        peerStore,
        storeReader,
        externalFiles,
        rpc,
        caches,
        tasks,
        new NodeReporter(configuration, rpc, tasks, meteredStore),
        new SharedStoreCheck(directStore, rpc, caches.getHistory()));
  }

  /** Makes relayed store calls follow the coordinators, which can be replaced while a node runs. */
  public void setCoordinatorSource(Supplier<List<NodeAddress>> source) {
    if (store instanceof RelayingObjectStore relay) {
      relay.setCoordinatorSource(source);
    }
  }

  /** Returns null for a worker whose store has no warehouse. */
  private static @Nullable UUID findWarehouseId(NodeConfiguration configuration, ObjectStore store)
      throws IOException {
    if (configuration.coordinators().contains(configuration.address())) {
      new LogPositionFile(configuration.localDirectory()).requireStored(store);
      return WarehouseIds.getOrCreateId(Environment.createSystem(store, Runnable::run));
    }
    UUID warehouseId = WarehouseIds.findId(store);
    if (warehouseId == null) {
      LoggerFactory.getLogger(Node.class)
          .warn("--store holds no warehouse: waiting for a coordinator to create one");
    }
    return warehouseId;
  }

  /** Logs a failure, which each purge then repeats and reports. */
  private static void deleteCacheFiles(DiskCacheSweeper sweeper) {
    try {
      sweeper.retainObjects(_ -> false);
    } catch (WharfException e) {
      LoggerFactory.getLogger(Node.class).warn("--disk-cache is 0: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    reporter.close();
    rpc.close();
    tasks.close();
    storeReader.close();
    externalFiles.close();
    store.close();
  }
}
