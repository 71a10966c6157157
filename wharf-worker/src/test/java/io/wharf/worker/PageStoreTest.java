package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageStoreTest {
  @Test
  void detectsCorruptSpilledPage(@TempDir Path directory) throws IOException {
    byte[] page = {1, 2, 3};
    FetchPages request = new FetchPages(new AttemptId(new UUID(0, 0), 0), 0, 0, 1, false);
    SpillFile file =
        new SpillFile(() -> directory, () -> SpillQuota.createForNode(1 << 30, () -> true));
    try (PageStore store = new PageStore(new MemoryPool("full", 0), file)) {
      store.addPage(0, 0, page);
      assertThat(store.describe(0, 1, 0).isRetained()).isTrue();
      assertThat(store.readPages(request)).containsExactly(page);

      Files.write(findOpenFile(directory), new byte[] {9}, StandardOpenOption.WRITE);

      assertThatThrownBy(() -> store.readPages(request))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR)
          .hasMessageContaining("checksum");
    }
  }

  /** A spill file is unlinked when it is opened, so only its descriptor leads to it. */
  private static Path findOpenFile(Path directory) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          if (Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath())) {
            return descriptor;
          }
        } catch (NoSuchFileException e) {
          // Another thread has closed the descriptor.
        }
      }
    }
    throw new AssertionError("no open file is in " + directory);
  }
}
