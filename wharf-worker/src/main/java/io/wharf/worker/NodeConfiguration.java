package io.wharf.worker;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeTls;
import io.wharf.storage.S3Options;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node is started with.
 *
 * @param address where peers reach this node
 * @param bindAddress where it listens for peers
 * @param zone names the machines that may fail together with it; empty if it has none
 * @param secret shared by all nodes; it may be empty only on loopback
 * @param tls null for unencrypted connections between nodes
 * @param coordinators the peer addresses of all coordinators
 * @param localDirectory for caches and spill files; its content may be lost at any time
 * @param contendedThreadCount the threads of long tasks while short statements run beside them
 * @param cacheBytes the heap that caches may retain
 * @param queryMemoryBytes the heap that running statements may reserve
 * @param diskCacheBytes the local disk that may cache a remote store
 */
public record NodeConfiguration(
    NodeAddress address,
    InetSocketAddress bindAddress,
    String zone,
    String secret,
    @Nullable NodeTls tls,
    List<NodeAddress> coordinators,
    URI storeUri,
    S3Options s3Options,
    Path localDirectory,
    int threadCount,
    int contendedThreadCount,
    long cacheBytes,
    long queryMemoryBytes,
    long diskCacheBytes) {
  /** Omits the secret. */
  @Override
  public String toString() {
    return address.toString();
  }
}
