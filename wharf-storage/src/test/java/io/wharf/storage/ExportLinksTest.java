package io.wharf.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Symbolic links that appear in a granted location after an export's path was checked. */
class ExportLinksTest {
  private final ExternalFiles files = new ExternalFiles(S3Options.DEFAULT);
  private final ExportFiles exports = new ExportFiles(files, URI.create("s3://bucket/store"));
  private final UUID exportId = UUID.randomUUID();

  @TempDir Path granted;
  @TempDir Path outside;

  @BeforeEach
  void createDirectory() throws IOException {
    Files.createDirectory(granted.resolve("out"));
  }

  @AfterEach
  void closeFiles() {
    files.close();
  }

  @Test
  void createsNoDirectoryThroughLink() throws IOException {
    replaceWithLink("out");

    assertRefused(() -> exports.acquireDirectory(granted + "/out/a/", granted + "/", exportId));
  }

  @Test
  void stagesNoFileThroughLink() throws IOException {
    ExportDirectory export = acquireDirectory();
    replaceWithLink("out/_wharf-staging-" + exportId);

    assertRefused(() -> export.stageFile(new byte[1], ".csv"));
  }

  @Test
  void publishesNoFileThroughLink() throws IOException {
    ExportDirectory export = acquireDirectory();
    String name = export.stageFile(new byte[1], ".csv");
    Files.createSymbolicLink(granted.resolve("out/day=1"), outside);

    assertRefused(() -> export.publishFile(new ExportDirectory.StagedFile(name, "day=1/"), 0));
  }

  @Test
  void createsNoSingleFileThroughLink() throws IOException {
    replaceWithLink("out");

    try (MemoryReservation memory = new MemoryPool("test", 1 << 20).createReservation()) {
      assertRefused(
          () ->
              exports.create(
                  granted + "/out/t.csv", granted + "/", memory, output -> output.write(1)));
    }
  }

  @Test
  void followsLinkInPathOfAdministrator() throws IOException {
    replaceWithLink("out");

    exports.acquireDirectory(granted + "/out/", null, exportId).release(true);

    assertThat(outside.resolve("_SUCCESS")).exists();
  }

  private ExportDirectory acquireDirectory() throws IOException {
    return exports.acquireDirectory(granted + "/out/", granted + "/", exportId);
  }

  private void replaceWithLink(String name) throws IOException {
    Files.delete(granted.resolve(name));
    Files.createSymbolicLink(granted.resolve(name), outside);
  }

  private void assertRefused(ThrowingCallable action) {
    WharfException error = catchThrowableOfType(WharfException.class, action);
    assertThat(outside).isEmptyDirectory();
    assertThat(error.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
  }
}
