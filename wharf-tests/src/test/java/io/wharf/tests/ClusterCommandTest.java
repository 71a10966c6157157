package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

class ClusterCommandTest {
  @Test
  void launcherEncodesFileNamesAsUtf8WithoutLocale() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "source ../bin/lib/jdk.sh && \"$JAVA_HOME/bin/java\" -XshowSettings:properties -version")
            .redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.equals("LANG") || name.startsWith("LC_"));

    assertThat(builder.start().inputReader().readAllAsString())
        .contains("sun.jnu.encoding = UTF-8");
  }

  @Test
  void restartsOnlyStoppedNodesWithTheSavedOptionsAndSparesAReusedPid(@TempDir Path directory)
      throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), "secret\n");
    Process bystander = new ProcessBuilder("sleep", "600").start();
    try (TestCluster cluster =
        TestCluster.start(
            directory.resolve("a cluster"), 1, 1, "--password-file=" + passwordFile)) {
      String url = cluster.getUrl(0) + "&password=secret";
      try (Connection connection = DriverManager.getConnection(url)) {
        connection.createStatement().execute("CREATE TABLE hubs (id integer, name text)");
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY hubs FROM STDIN (FORMAT csv, HEADER)",
                new StringReader("Name,ID\r\n\"a,b\",1\r\n,2\r\n"));
      }
      assertThatThrownBy(() -> cluster.runCommand("start", "--workers=2"))
          .hasMessageContaining("stop it before");

      long workerPid = cluster.getPid("worker-0");
      cluster.killNode("coordinator-0");
      Path pidFile =
          Files.writeString(
              cluster.getNodeDirectory("coordinator-0").resolve("pid"), bystander.pid() + "\n");
      assertThatThrownBy(() -> cluster.runCommand("status")).hasMessageContaining("not ready");
      cluster.restartNodes();

      assertThat(cluster.getPid("worker-0")).isEqualTo(workerPid);
      assertThatThrownBy(() -> DriverManager.getConnection(url + "x"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("28P01"));
      try (Connection connection = DriverManager.getConnection(url)) {
        StringWriter rows = new StringWriter();
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT * FROM hubs ORDER BY id) TO STDOUT", rows);
        assertThat(rows).hasToString("1\ta,b\n2\t\\N\n");
      }

      cluster.killNode("coordinator-0");
      Files.writeString(pidFile, bystander.pid() + "\n");
      cluster.runCommand("stop");
      assertThat(bystander.isAlive()).isTrue();
    } finally {
      bystander.destroy();
    }
  }
}
