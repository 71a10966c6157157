package io.wharf.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapFileTest {
  private static final long VALUE_COUNT = 1_000_000;

  /**
   * Prints the populated and the allocated MiB after each step, and then the sum of a live array.
   */
  static final class Probe {
    private Probe() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      long[] values = LongStream.range(0, VALUE_COUNT).toArray();
      for (HeapFile file : HeapFile.find().stream().toList()) {
        for (long targetBytes : List.of(128L << 20, Long.MAX_VALUE)) {
          file.populatePrefix(targetBytes);
          String command =
              "stat -Lc %%b $(find /proc/%d/fd -lname '*java_heap*' 2>/dev/null)"
                  .formatted(ProcessHandle.current().pid());
          long allocatedBytes = 512 * Long.parseLong(runCommand("sh", "-c", command).getFirst());
          System.out.println((file.getPopulatedBytes() >> 20) + " " + (allocatedBytes >> 20));
        }
      }
      System.out.println(Arrays.stream(values).sum());
    }
  }

  @Test
  void allocatesPrefixWithoutChangingLiveData() throws IOException, InterruptedException {
    assertThat(runProbe("-XX:+UseZGC")).containsExactly("128 128", "200 200", "499999500000");
  }

  @Test
  void findsNoFileWithAnotherCollector() throws IOException, InterruptedException {
    assertThat(runProbe("-XX:+UseSerialGC")).containsExactly("499999500000");
  }

  private static List<String> runProbe(String collectorOption)
      throws IOException, InterruptedException {
    return runCommand(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        collectorOption,
        "-Xms16m",
        "-Xmx200m",
        "-XX:-UseNUMA",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        Probe.class.getName());
  }

  private static List<String> runCommand(String... command)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errorOutput = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(errorOutput).isZero();
    return output.lines().toList();
  }
}
