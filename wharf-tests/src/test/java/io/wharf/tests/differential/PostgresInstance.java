package io.wharf.tests.differential;

import io.wharf.testports.TestPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A PostgreSQL server from {@code $WHARF_TOOLS}, with the "C" collation, on a free loopback port.
 */
public final class PostgresInstance implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final boolean RUNS_AS_NOBODY = System.getProperty("user.name").equals("root");

  private final Path directory;
  private final int port;

  /** {@code directory} is empty, and every user can reach it. */
  public PostgresInstance(Path directory) throws IOException {
    this.directory = directory;
    port = TestPorts.reserveRange(1);
    if (RUNS_AS_NOBODY) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    runProgram(
        "initdb",
        "--username=wharf",
        "--auth=trust",
        "--locale=C",
        "--locale-provider=builtin",
        "--builtin-locale=C.UTF-8",
        "--encoding=UTF8",
        "--no-sync");
    runProgram(
        "pg_ctl",
        "start",
        "--log=log",
        "--options=-p "
            + port
            + " -h 127.0.0.1 -k '' -c fsync=off -c jit=off -c log_min_messages=fatal -c work_mem=64MB");
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  public String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=wharf";
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  private void runProgram(String program, String... arguments) throws IOException {
    String tools =
        System.getenv().getOrDefault("WHARF_TOOLS", System.getProperty("wharf.root") + "/.tools");
    List<String> command =
        new ArrayList<>(RUNS_AS_NOBODY ? List.of("runuser", "--user=nobody", "--") : List.of());
    command.addAll(List.of(tools + "/bin/" + program, "--pgdata=data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed: " + output);
    }
  }
}
