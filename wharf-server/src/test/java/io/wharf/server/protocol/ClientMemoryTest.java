package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

final class ClientMemoryTest {
  private static final long ARRAY_BYTES = Runtime.getRuntime().maxMemory() / 256;

  @Test
  void waitingReservationsLeaveMemoryForMessages() {
    List<MemoryCharge> charges = new ArrayList<>();
    try (ClientMemory memory = new ClientMemory()) {
      memory.setUser("analyst");
      try {
        while (true) {
          charges.add(
              memory.awaitBytes(
                  ARRAY_BYTES,
                  () -> {
                    throw new CancellationException();
                  }));
        }
      } catch (CancellationException _) {
        assertThat(charges).hasSizeGreaterThan(16);
      }

      charges.add(memory.reserveBytes(8 * ARRAY_BYTES));
    } finally {
      charges.forEach(MemoryCharge::release);
    }
  }
}
