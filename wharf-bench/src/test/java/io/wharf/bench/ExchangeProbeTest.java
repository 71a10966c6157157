package io.wharf.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeProbeTest {
  private static final int WORKER_COUNT = 6;
  private static final int LEVEL_BYTES = 600_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRoundEndsAfterEveryWorkerHasReceivedEachLevel(int levelCount) throws IOException {
    List<ServerSocket> servers = new ArrayList<>();
    try {
      for (int index = 0; index <= WORKER_COUNT; index++) {
        servers.add(new ServerSocket(0, WORKER_COUNT + 1, InetAddress.getLoopbackAddress()));
      }
      List<InetSocketAddress> addresses =
          servers.stream()
              .map(server -> (InetSocketAddress) server.getLocalSocketAddress())
              .toList();
      List<ExchangeProbe> probes = new ArrayList<>();
      for (ServerSocket server : servers) {
        probes.add(new ExchangeProbe(addresses, probes.size(), server));
      }

      probes.getLast().runRound(new ExchangeProbe.Round(1, 0, levelCount, LEVEL_BYTES));

      assertThat(probes.subList(0, WORKER_COUNT))
          .extracting(probe -> probe.getReceivedBytes() / LEVEL_BYTES)
          .containsOnly((long) levelCount);
    } finally {
      for (ServerSocket server : servers) {
        server.close();
      }
    }
  }
}
