package io.wharf.coordinator.commit;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Asks the kernel about the processes of this PID namespace. */
final class LinuxProcesses {
  private static final int ESRCH = 3;

  private LinuxProcesses() {}

  /** Returns an identifier of this kernel boot and PID namespace. */
  static String readPidNamespace() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
        + "/"
        + Files.readSymbolicLink(Path.of("/proc/self/ns/pid"));
  }

  /** Returns false for a reused {@code pid}. */
  static boolean hasExited(long pid) {
    return isAbsent(pid) || isZombie(pid);
  }

  /** Uses kill(2) with signal 0, because a mount option can hide a process from /proc. */
  @SuppressWarnings("restricted")
  private static boolean isAbsent(long pid) {
    Linker linker = Linker.nativeLinker();
    MethodHandle kill =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("kill"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.captureCallState("errno"));
    MemoryLayout layout = Linker.Option.captureStateLayout();
    long errnoOffset = layout.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = arena.allocate(layout);
      int result = (int) kill.invokeExact(callState, Math.toIntExact(pid), 0);
      return result != 0 && callState.get(JAVA_INT, errnoOffset) == ESRCH;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call kill(%d, 0)".formatted(pid), e);
    }
  }

  /** In a container without an init process, nothing reaps a node that has exited. */
  private static boolean isZombie(long pid) {
    try {
      // NSpid has one column only if /proc was mounted for this PID namespace.
      return readStatus("self").contains("NSpid:\t" + ProcessHandle.current().pid())
          && readStatus(Long.toString(pid))
              .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException _) {
      return false;
    }
  }

  private static List<String> readStatus(String processName) throws IOException {
    return Files.readAllLines(Path.of("/proc", processName, "status"), ISO_8859_1);
  }
}
