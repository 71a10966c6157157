package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerConnectorTest {
  private final List<Integer> connectedPorts = new ArrayList<>();
  private final PeerConnector connector =
      new PeerConnector(peer -> connectedPorts.add(peer.port()));

  private static Roster.Entry createWorker(int port, long incarnation) {
    return new Roster.Entry(new NodeAddress("worker", port), incarnation, "");
  }

  @Test
  void connectsOnceToEachProcess() {
    connector.connectToNewWorkers(List.of(createWorker(1, 0), createWorker(2, 0)));
    connector.connectToNewWorkers(
        List.of(createWorker(1, 0), createWorker(2, 1), createWorker(3, 0)));

    assertThat(connectedPorts).containsExactly(1, 2, 2, 3);
  }

  @Test
  void doesNothingInALargeCluster() {
    connector.connectToNewWorkers(
        IntStream.rangeClosed(1, PeerConnector.MAX_WORKER_COUNT + 1)
            .mapToObj(port -> createWorker(port, 0))
            .toList());

    assertThat(connectedPorts).isEmpty();
  }
}
