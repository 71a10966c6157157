package io.wharf.thread;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Gives long jobs, their I/O, the JIT compilers and the concurrent garbage collector a lower
 * priority in Linux's scheduler. A machine with few cores can leave none free, so a short task
 * would otherwise get an equal share with each of them. Until {@link #enable}, no thread is a
 * background thread. See journal/one-core.md. Thread-safe.
 *
 * <p>An unprivileged thread cannot raise its priority again, and the threads that it starts inherit
 * it. See setpriority(2).
 */
public final class BackgroundThreads {
  /** A thread gets about a ninth of the CPU time of one whose nice value is this much lower. */
  private static final int NICE_INCREMENT = 10;

  /** The young generation must be collected before long jobs have filled the heap. */
  private static final int YOUNG_COLLECTOR_NICE_INCREMENT = 5;

  /** By a part of a JVM thread's name, which the kernel cuts to 15 characters. */
  private static final Map<String, Integer> NICE_INCREMENTS_BY_NAME =
      Map.of(
          " CompilerThre",
          NICE_INCREMENT,
          "ZWorkerOld",
          NICE_INCREMENT,
          "ZWorkerYoung",
          YOUNG_COLLECTOR_NICE_INCREMENT);

  private static final int PRIO_PROCESS = 0;
  private static final int CURRENT_THREAD_ID = 0;
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final ThreadLocal<Boolean> IS_BACKGROUND = ThreadLocal.withInitial(() -> false);
  private static final Executor IO_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("wharf-io-", 0).factory());

  private static volatile boolean isEnabled;

  /** Linked at first use, which is only on Linux. */
  private static final class Native {
    static final MethodHandle SET_PRIORITY =
        linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle GET_PRIORITY =
        linkFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }

  private BackgroundThreads() {}

  /** Lowers the JVM's own threads, and makes the other methods effective. Needs Linux to do so. */
  public static void enable() throws IOException {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        String name = readThreadName(thread);
        NICE_INCREMENTS_BY_NAME.forEach(
            (namePart, increment) -> {
              if (name.contains(namePart)) {
                lowerPriority(Integer.parseInt(thread.getFileName().toString()), increment);
              }
            });
      }
    }
    isEnabled = true;
  }

  /** Makes the calling platform thread a background thread for the rest of its life. */
  public static void lowerCurrentThread() {
    if (isEnabled && !IS_BACKGROUND.get()) {
      IS_BACKGROUND.set(true);
      lowerPriority(CURRENT_THREAD_ID, NICE_INCREMENT);
    }
  }

  public static boolean isEnabled() {
    return isEnabled;
  }

  public static boolean isCurrentThreadLowered() {
    return isEnabled && !Thread.currentThread().isVirtual() && IS_BACKGROUND.get();
  }

  /** Runs {@code action}, which may block, on a background thread, or else on a virtual one. */
  public static void execute(Runnable action) {
    if (isEnabled) {
      IO_THREADS.execute(
          () -> {
            lowerCurrentThread();
            action.run();
          });
    } else {
      Thread.startVirtualThread(action);
    }
  }

  /** Runs {@code action}, which may block, on another thread with the caller's priority. */
  public static void executeAtCallerPriority(Runnable action) {
    if (isCurrentThreadLowered()) {
      execute(action);
    } else {
      Thread.startVirtualThread(action);
    }
  }

  /** Starts {@code thread} at the normal priority, which the carriers of virtual threads have. */
  public static void startAtNormalPriority(Thread thread) {
    if (isCurrentThreadLowered()) {
      Thread.startVirtualThread(thread::start);
    } else {
      thread.start();
    }
  }

  /** A refusal, as by a sandbox, only leaves the priority as it is. */
  private static void lowerPriority(int threadId, int increment) {
    try {
      int processId = (int) ProcessHandle.current().pid();
      int nice = (int) Native.GET_PRIORITY.invokeExact(PRIO_PROCESS, processId);
      int _ = (int) Native.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, nice + increment);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for thread " + threadId, e);
    }
  }

  /** Returns an empty name if the thread has exited. */
  private static String readThreadName(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"), ISO_8859_1);
    } catch (IOException e) {
      if (Files.exists(thread)) {
        throw e;
      }
      return "";
    }
  }
}
