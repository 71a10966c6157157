package io.wharf.exec.morsel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.thread.BackgroundThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Priorities cannot be restored, so the scheduler runs in another process. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class ThreadPriorityTest {
  /** Counted from the field after the command name. See proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyLongJobsAndTheirRequestsAndTheCompilersAndCollectors() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseZGC",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader(UTF_8).lines())
        .contains(
            "long: lower",
            "short after long: normal",
            "request of long: lower",
            "demoted: lower",
            "short after demoted: normal",
            "request of short: normal",
            "compiler: lower",
            "collector: lower")
        .doesNotContain("compiler: normal", "collector: normal");
  }

  static void main() throws IOException {
    Executor virtualThreads = Thread::startVirtualThread;
    printPriority("carrier", virtualThreads);
    BackgroundThreads.enable();
    try (MorselScheduler scheduler = new MorselScheduler(1, 1);
        Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      threads
          .map(ThreadPriorityTest::readStatus)
          .filter(status -> status.contains("Compiler") || status.contains("ZWorker"))
          .map(
              status ->
                  (status.contains("Compiler") ? "compiler: " : "collector: ")
                      + describePriority(status))
          .forEach(System.out::println);
      Executor shortJobs = scheduler.createExecutor(Priority.INTERACTIVE);
      Executor longJobs = scheduler.createExecutor(Priority.BACKGROUND);
      printPriority("long", longJobs);
      printPriority("short after long", job -> longJobs.execute(() -> shortJobs.execute(job)));
      printPriority(
          "request of long", job -> longJobs.execute(() -> StoreThrottle.startThread(job)));
      CpuAccount account = new CpuAccount(CpuAccount.SYSTEM_USER, Priority.INTERACTIVE);
      printPriority(
          "demoted",
          job ->
              scheduler
                  .createExecutor(account)
                  .execute(
                      () -> {
                        account.demote();
                        boolean _ = MorselScheduler.callBlocking(() -> true);
                        job.run();
                      }));
      printPriority("short after demoted", scheduler.createExecutor(Priority.INTERACTIVE));
      printPriority(
          "request of short",
          job ->
              scheduler
                  .createExecutor(Priority.INTERACTIVE)
                  .execute(() -> StoreThrottle.startThread(job)));
    }
  }

  private static void printPriority(String label, Executor executor) {
    String status =
        CompletableFuture.supplyAsync(() -> readStatus(Path.of("/proc/thread-self")), executor)
            .join();
    System.out.println(label + ": " + describePriority(status));
  }

  private static String describePriority(String status) {
    return parseNice(status) > parseNice(readStatus(Path.of("/proc/self"))) ? "lower" : "normal";
  }

  private static int parseNice(String status) {
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }

  private static String readStatus(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
