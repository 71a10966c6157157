package io.wharf.worker;

import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.Membership;
import io.wharf.rpc.RpcNode;
import io.wharf.rpc.SystemClock;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Tells a starting worker whether statements may be waiting for it. */
public final class RestartCheck {
  private RestartCheck() {}

  /**
   * Returns whether this worker has served the warehouse before, and no coordinator reports that
   * enough others serve it now. A wrong result costs only time.
   */
  public static boolean isWorkerNeeded(NodeConfiguration configuration, Duration replyTimeout)
      throws IOException {
    UUID warehouseId;
    try (ObjectStore store =
        ObjectStores.open(configuration.storeUri(), configuration.s3Options())) {
      String registrationName =
          LocalDirectoryId.of(configuration.address(), configuration.localDirectory())
              .getObjectName();
      warehouseId = store.get(registrationName) == null ? null : WarehouseIds.findId(store);
    }
    if (warehouseId == null) {
      return false;
    }
    try (RpcNode rpc =
        new RpcNode(
            configuration.address(), warehouseId, configuration.secret(), configuration.tls())) {
      List<CompletableFuture<Boolean>> replies =
          configuration.coordinators().stream()
              .map(peer -> rpc.call(peer, new Membership.HasEnoughWorkers()))
              .map(reply -> reply.exceptionally(_ -> false))
              .toList();
      SystemClock.INSTANCE.awaitCompletion(
          CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)),
          replyTimeout.toNanos());
      return replies.stream().noneMatch(reply -> reply.getNow(false));
    }
  }
}
