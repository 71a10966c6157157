package io.wharf.worker;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import java.util.List;
import java.util.function.Consumer;

/**
 * Connects to each worker that joins the roster, so that no query waits for the handshakes. In a
 * larger cluster a short query uses few of a worker's peers, so it does nothing there. Not
 * thread-safe.
 */
final class PeerConnector {
  static final int MAX_WORKER_COUNT = 64;

  private final Consumer<NodeAddress> connectAction;
  private List<Roster.Entry> knownWorkers = List.of();

  PeerConnector(Consumer<NodeAddress> connectAction) {
    this.connectAction = connectAction;
  }

  void connectToNewWorkers(List<Roster.Entry> workers) {
    if (workers.size() <= MAX_WORKER_COUNT) {
      workers.stream()
          .filter(worker -> !knownWorkers.contains(worker))
          .forEach(worker -> connectAction.accept(worker.address()));
      knownWorkers = workers;
    }
  }
}
