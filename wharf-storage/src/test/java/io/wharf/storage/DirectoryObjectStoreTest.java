package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore openEmptyStore() throws IOException {
    return ObjectStores.open(directory.resolve("new/store").toUri(), S3Options.DEFAULT);
  }

  @Test
  void hidesTemporaryFilesAndRemovesOnlyOldOnes() throws IOException {
    Path oldFile = Files.createFile(directory.resolve("new/store/.temporary/old"));
    Path newFile = Files.createFile(directory.resolve("new/store/.temporary/new"));
    Files.setLastModifiedTime(oldFile, FileTime.fromMillis(0));

    assertThat(store.list("")).isEmpty();
    store.removeAbandonedWrites(Duration.ofHours(1));
    assertThat(oldFile).doesNotExist();
    assertThat(newFile).exists();
  }

  @Test
  void aStoreThatHasDisappearedFailsInsteadOfLookingEmpty() throws IOException {
    Files.move(directory.resolve("new/store"), directory.resolve("moved"));

    assertThatThrownBy(() -> store.get("log/1")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.list("log/")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.putIfAbsent("log/1", new byte[1]))
        .isInstanceOf(IOException.class);
    assertThat(directory.resolve("new/store")).doesNotExist();
  }

  @Test
  void refusesNamesOutsideItsDirectory() {
    assertThatThrownBy(() -> putText("data/../../outside", "x"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesAnUnknownScheme() {
    assertFailsWith(
        SqlState.CONFIG_FILE_ERROR,
        () -> ObjectStores.open(URI.create("tape:/store"), S3Options.DEFAULT));
  }

  @Test
  void deniesOtherUsersAccess() throws IOException {
    store.putIfAbsent("log/1", new byte[1]);
    Path root = directory.resolve("new/store");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
        .isEqualTo("rwx------");
    for (String name : new String[] {"log", "log/1", ".temporary"}) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(name))))
          .endsWith("---");
    }
  }

  @Test
  void recognizesFileSystemsThatCacheAbsentNames() {
    assertThat(new String[] {"nfs4", "fuse.sshfs", "fuse", "9p", "virtiofs"})
        .allMatch(DirectoryObjectStore::cachesAbsentNames);
    assertThat(new String[] {"ext4", "overlay", "fuseblk", "fuse.fuse-overlayfs"})
        .noneMatch(DirectoryObjectStore::cachesAbsentNames);
  }
}
