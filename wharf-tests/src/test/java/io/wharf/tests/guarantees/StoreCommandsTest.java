package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.server.cli.WharfCommand;
import io.wharf.storage.DirectoryObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store commands refuse an operator's mistakes with a message. */
class StoreCommandsTest {
  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, new DirectoryObjectStore(directory.resolve("store")));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void forgetNodeRefusesRunningNode() throws IOException {
    String address = cluster.getAddress("worker-0").toString();

    assertThat(runFailingCommand("forget-node", address))
        .contains("a process listens on " + address);
    assertThat(LocalDirectoryId.listRegistered(cluster.store))
        .anyMatch(registered -> registered.address().toString().equals(address));
  }

  @Test
  void forgetNodeRefusesUnregisteredKeptDirectory() throws IOException {
    String address = cluster.getAddress("worker-0").toString();

    assertThat(runFailingCommand("forget-node", address, "--keep-directory=/misspelled"))
        .contains("has registered the directory /misspelled");
    assertThat(LocalDirectoryId.listRegistered(cluster.store))
        .anyMatch(registered -> registered.address().toString().equals(address));
  }

  @Test
  void backupRefusesParentDirectoryOfStore() {
    assertThat(runFailingCommand("backup", "--to=" + directory))
        .contains("the target is not empty");
  }

  private String runFailingCommand(String... arguments) {
    Stream<String> storeOption = Stream.of("--store=" + directory.resolve("store"));
    StringWriter output = new StringWriter();
    assertThat(
            WharfCommand.createCommandLine()
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of(arguments), storeOption).toArray(String[]::new)))
        .isOne();
    return output.toString();
  }
}
