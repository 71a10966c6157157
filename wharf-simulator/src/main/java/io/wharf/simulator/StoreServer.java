package io.wharf.simulator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.S3ObjectStore;
import io.wharf.storage.S3Options;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;

/**
 * One server of the simulated store. Every server answers for every object: it passes a request for
 * another shard to that shard's reserved bucket, where no fault is injected.
 */
public final class StoreServer implements AutoCloseable {
  private static final String SHARD_BUCKET = "simulator-shard";
  private static final int CONNECTION_BACKLOG = 4096;

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "100000");
    System.setProperty("sun.net.httpserver.idleInterval", "600");
  }

  private final ShardedStore store;
  private final S3Service clientService;
  private final S3Service shardService;
  private final HttpServer server;

  /** Platform threads, because file reads and syncs would occupy the carriers of virtual ones. */
  private final ExecutorService handlerThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  private volatile StoreFaults faults = StoreFaults.NONE;
  private volatile RequestRateLimits rateLimits =
      new RequestRateLimits(
          RequestRateLimits.S3_READS_PER_SECOND, RequestRateLimits.S3_WRITES_PER_SECOND);

  /** Starts a server that holds all objects. */
  public StoreServer(InetSocketAddress address, Path directory) throws IOException {
    this(address, directory, List.of(), 0);
  }

  /**
   * Starts shard {@code shardIndex} of {@code shardUrls}, which all servers list in the same order.
   */
  public StoreServer(InetSocketAddress address, Path directory, List<URI> shardUrls, int shardIndex)
      throws IOException {
    int shardCount = Math.max(1, shardUrls.size());
    Objects.checkIndex(shardIndex, shardCount);
    ObjectStore localStore = new DirectoryObjectStore(directory);
    localStore.removeAbandonedWrites(Duration.ZERO);
    List<ObjectStore> shards = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      shards.add(
          index == shardIndex
              ? localStore
              : new S3ObjectStore(SHARD_BUCKET, "", getClientOptions(shardUrls.get(index))));
    }
    store = new ShardedStore(shards);
    clientService = new S3Service(store, S3Request::getObjectName);
    shardService = new S3Service(localStore, S3Request::key);
    server = HttpServer.create(address, CONNECTION_BACKLOG, "/", this::handleExchange);
    server.setExecutor(handlerThreads);
    server.start();
  }

  /** Returns the options with which an {@link S3ObjectStore} uses the server at {@code url}. */
  public static S3Options getClientOptions(URI url) {
    return new S3Options(url, "simulated", true, AnonymousCredentialsProvider.create());
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public void setFaults(StoreFaults faults) {
    this.faults = faults;
  }

  public void setRateLimits(RequestRateLimits rateLimits) {
    this.rateLimits = rateLimits;
  }

  @Override
  public void close() {
    server.stop(0);
    handlerThreads.shutdownNow();
    store.close();
  }

  /** Closing an exchange that has no reply closes its connection. */
  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      S3Request request = S3Request.read(exchange);
      if (request.bucket().equals(SHARD_BUCKET)) {
        shardService.execute(request).send(exchange);
        return;
      }
      StoreFaults current = faults;
      Thread.sleep(current.getLatencyMillis(request.method()) + current.drawDelayMillis());
      S3Reply reply =
          current.drawError()
              ? clientService.injectError(request)
              : rateLimits.tryAdmit(request)
                  ? clientService.execute(request)
                  : S3Reply.ofError(503, "SlowDown", "rate limit");
      Thread.sleep(current.drawDelayMillis());
      if (!current.drawLostReply()) {
        reply.send(exchange);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
