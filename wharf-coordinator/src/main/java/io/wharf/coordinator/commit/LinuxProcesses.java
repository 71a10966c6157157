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

  /** Counted from 1, as in proc_pid_stat(5). */
  private static final int START_TIME_FIELD = 22;

  private LinuxProcesses() {}

  /** Returns an identifier of this kernel boot and PID namespace. */
  static String readPidNamespace() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
        + "/"
        + Files.readSymbolicLink(Path.of("/proc/self/ns/pid"));
  }

  /** {@code startTime} is what {@link #findStartTime} returned in that process. */
  static boolean hasExited(long pid, String startTime) {
    return isAbsent(pid) || isZombie(pid) || isReused(pid, startTime);
  }

  /**
   * Returns this process's time namespace, a space, and the clock tick at which the process or
   * thread {@code pid} started in that namespace. Returns an empty string if /proc does not tell.
   */
  static String findStartTime(long pid) {
    try {
      if (!showsOwnNamespace()) {
        return "";
      }
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), ISO_8859_1);
      // The second field is the command's name in parentheses, and may hold any character.
      String[] laterFields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return readTimeNamespace() + " " + laterFields[START_TIME_FIELD - 3];
    } catch (IOException _) {
      return "";
    }
  }

  private static boolean isReused(long pid, String startTime) {
    String present = findStartTime(pid);
    return !present.isEmpty()
        && startTime.startsWith(present.substring(0, present.indexOf(' ') + 1))
        && !startTime.equals(present);
  }

  /** A kernel without time namespaces has no such link. */
  private static String readTimeNamespace() throws IOException {
    Path link = Path.of("/proc/self/ns/time");
    return Files.isSymbolicLink(link) ? Files.readSymbolicLink(link).toString() : "time";
  }

  /** NSpid has one column only if /proc was mounted for this PID namespace. */
  private static boolean showsOwnNamespace() throws IOException {
    return readStatus("self").contains("NSpid:\t" + ProcessHandle.current().pid());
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
      return showsOwnNamespace()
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
