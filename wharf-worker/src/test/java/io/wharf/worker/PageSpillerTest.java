package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageSpillerTest {
  @Test
  void detectsCorruptSpilledPage(@TempDir Path directory) throws IOException {
    byte[] page = {1, 2, 3};
    SpillFile file =
        new SpillFile(() -> directory, () -> SpillQuota.createForNode(1 << 30, () -> true));
    try (PageSpiller spiller = new PageSpiller(new MemoryPool("full", 0), file)) {
      PageBuffer buffer = PageBuffer.createForExchange(spiller);
      buffer.addPage(0, page);
      assertThat(buffer.finishExchange(1, 0).isRetained()).isTrue();
      assertThat(buffer.readPages(0, 1)).containsExactly(page);

      Files.write(findOpenFile(directory), new byte[] {9}, StandardOpenOption.WRITE);

      assertThatThrownBy(() -> buffer.readPages(0, 1))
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
