package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.model.ProcessIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LocalExitDetectorTest {
  private static final String HOST = "c0";

  @TempDir private Path directory;

  @Test
  void lockProvesExitOnlyAfterItsRelease() {
    ProcessIdentity firstIdentity;
    try (ExitDetector first = new LocalExitDetector(directory, HOST);
        ExitDetector second = new LocalExitDetector(directory, HOST);
        ExitDetector third = new LocalExitDetector(directory, HOST)) {
      firstIdentity = first.getOwnIdentity();
      assertThat(second.hasExited(firstIdentity)).isFalse();
      assertThat(third.hasExited(second.getOwnIdentity())).isFalse();
    }
    try (ExitDetector successor = new LocalExitDetector(directory, "c1")) {
      assertThat(successor.hasExited(firstIdentity)).isTrue();
    }
  }

  @Test
  void copyOfTheDirectoryProvesNothing() throws IOException {
    try (ExitDetector running = new LocalExitDetector(directory, HOST)) {
      Path copy = Files.createDirectory(directory.resolve("copy"));
      Files.copy(
          directory.resolve(DirectoryLock.FILE_NAME),
          copy.resolve(DirectoryLock.FILE_NAME),
          StandardCopyOption.COPY_ATTRIBUTES);

      try (ExitDetector clone = new LocalExitDetector(copy, HOST)) {
        assertThat(clone.getOwnIdentity().lockFileId()).isNotEmpty();
        assertThat(clone.hasExited(running.getOwnIdentity())).isFalse();
      }
    }
  }

  @Test
  void unusedPidProvesExitOnlyInItsNamespace() throws IOException, InterruptedException {
    Process child = new ProcessBuilder("cat").start();
    try (ExitDetector detector = new LocalExitDetector(directory, HOST);
        ExitDetector otherHost = new LocalExitDetector(directory, "c1")) {
      ProcessIdentity identity = createIdentity(detector, child.pid());
      assertThat(detector.hasExited(identity)).isFalse();

      child.destroyForcibly().waitFor();

      assertThat(detector.hasExited(identity)).isTrue();
      assertThat(otherHost.hasExited(identity)).isFalse();
    } finally {
      child.destroyForcibly();
    }
  }

  @Test
  void reusedPidProvesExitOnlyInItsTimeNamespace() {
    try (ExitDetector detector = new LocalExitDetector(directory, HOST)) {
      ProcessIdentity own = detector.getOwnIdentity();
      Predicate<String> hasExited =
          startTime ->
              detector.hasExited(new ProcessIdentity("", own.pidNamespace(), own.pid(), startTime));

      assertThat(hasExited)
          .accepts(own.startTime().replaceFirst(" \\d+$", " 0"))
          .rejects(own.startTime(), "", "time:[1] 0");
    }
  }

  @Test
  void zombieHasExited() throws IOException, InterruptedException {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 600 & echo $!; exec cat").start();
    try (ExitDetector detector = new LocalExitDetector(directory, HOST)) {
      long pid = Long.parseLong(parent.inputReader().readLine());
      // The echo shows that cat, which reaps no child, has replaced the shell.
      parent.outputWriter().append("echo\n").flush();
      assertThat(parent.inputReader().readLine()).isEqualTo("echo");

      ProcessHandle.of(pid).orElseThrow().destroyForcibly();

      while (!detector.hasExited(createIdentity(detector, pid))) {
        Thread.sleep(10);
      }
      assertThat(Path.of("/proc", Long.toString(pid))).exists();
    } finally {
      parent.destroyForcibly();
    }
  }

  private static ProcessIdentity createIdentity(ExitDetector detector, long pid) {
    return new ProcessIdentity("", detector.getOwnIdentity().pidNamespace(), pid, "");
  }
}
