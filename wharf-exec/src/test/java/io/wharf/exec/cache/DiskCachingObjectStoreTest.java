package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskCachingObjectStoreTest {
  private static final String NAME = "data/1/object";

  private final MemoryObjectStore remote = new MemoryObjectStore();

  @BeforeEach
  void putObject() throws IOException {
    remote.put(NAME, List.of(ByteBuffer.wrap(new byte[] {1, 2, 3, 4})));
  }

  private byte[] readAfterRestart(Path directory, String warehouseId) throws IOException {
    return new DiskCachingObjectStore(remote, directory, warehouseId, 1 << 20).getRange(NAME, 1, 2);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  @Test
  void servesRangesOfTheSameWarehouseAfterRestart(@TempDir Path directory) throws IOException {
    assertThat(readAfterRestart(directory, "a")).containsExactly(2, 3);
    remote.delete(NAME);

    assertThat(readAfterRestart(directory, "a")).containsExactly(2, 3);
    assertThatThrownBy(() -> readAfterRestart(directory, "b"))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void refetchesCorruptFile(@TempDir Path directory) throws IOException {
    assertThat(readAfterRestart(directory, "a")).containsExactly(2, 3);
    Path file = listFiles(directory).getFirst();
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1]++;
    Files.write(file, content);

    assertThat(readAfterRestart(directory, "a")).containsExactly(2, 3);
  }

  @Test
  void deletesFilesBeyondItsLimit(@TempDir Path directory) throws IOException {
    ObjectStore store = new DiskCachingObjectStore(remote, directory, "a", 10_000);

    for (int offset = 0; offset < 4; offset++) {
      assertThat(store.getRange(NAME, offset, 1)).containsExactly(offset + 1);
    }

    assertThat(listFiles(directory)).hasSize(2);
  }
}
