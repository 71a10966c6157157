package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarehouseCheckingStoreTest {
  private static final byte[] CONTENT = {1};
  private static final List<ByteBuffer> PARTS = List.of(ByteBuffer.wrap(CONTENT));

  private final ObjectStore directory = new MemoryObjectStore();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNothingInADirectoryThatLostItsWarehouse(boolean holdsAnotherWarehouse)
      throws IOException {
    ObjectStore store = new WarehouseCheckingStore(directory, createWarehouse(), false);
    store.put("old", PARTS);
    directory.delete(SlotNames.FIRST_NAME);
    if (holdsAnotherWarehouse) {
      var _ = createWarehouse();
    }

    assertRefused(() -> store.put("new", PARTS));
    assertRefused(() -> store.putIfAbsent("new", CONTENT));
    assertRefused(() -> store.replaceIfEqual("old", CONTENT, new byte[] {2}));
    assertRefused(() -> store.delete("old"));
    assertRefused(() -> store.deleteAll(List.of("old")));

    assertThat(directory.get("new")).isNull();
    assertThat(directory.get("old")).isEqualTo(CONTENT);
  }

  @Test
  void writeDuringWhichTheWarehouseDisappearsFails() throws IOException {
    ObjectStore unmountingDirectory =
        new ForwardingObjectStore(directory) {
          @Override
          public void put(String name, List<ByteBuffer> parts) throws IOException {
            delete(SlotNames.FIRST_NAME);
            super.put(name, parts);
          }
        };
    ObjectStore store = new WarehouseCheckingStore(unmountingDirectory, createWarehouse(), false);

    assertRefused(() -> store.put("new", PARTS));
  }

  private UUID createWarehouse() throws IOException {
    return WarehouseIds.getOrCreateId(Environment.createSystem(directory, Runnable::run));
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no longer holds warehouse");
  }
}
