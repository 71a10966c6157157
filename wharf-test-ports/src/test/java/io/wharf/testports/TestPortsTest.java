package io.wharf.testports;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TestPortsTest {
  /** Prints the ports that another JVM reserves. */
  static final class OtherProcess {
    public static void main(String[] arguments) {
      reservePorts().forEach(System.out::println);
    }

    private OtherProcess() {}
  }

  @Test
  void reservesEachPortOnceAcrossProcessesAlthoughNothingListens() throws Exception {
    List<Integer> ports = new ArrayList<>(reservePorts());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-Xlog:disable",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                OtherProcess.class.getName())
            .start();
    process.inputReader().lines().map(Integer::valueOf).forEach(ports::add);

    assertThat(process.waitFor()).isZero();
    assertThat(ports).hasSize(2 * 60 * 4).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
  }

  private static List<Integer> reservePorts() {
    return IntStream.generate(() -> TestPorts.reserveRanges(2, 0, 7))
        .limit(60)
        .flatMap(port -> IntStream.of(port, port + 1, port + 7, port + 8))
        .boxed()
        .toList();
  }
}
