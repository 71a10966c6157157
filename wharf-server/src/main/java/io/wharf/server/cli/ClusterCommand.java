package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code wharf cluster}. The options of {@code start} are saved in the directory, one on each line.
 */
@Command(
    name = "cluster",
    description = "Manages a cluster of processes on this machine.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Status.class,
      ClusterCommand.Restart.class,
      ClusterCommand.Stop.class
    })
final class ClusterCommand {
  private static final String OPTIONS_FILE_NAME = "cluster.options";

  private ClusterCommand() {}

  /** Returns the cluster that {@code start} saved in {@code directory}. */
  static LocalCluster openCluster(Path directory) throws IOException {
    requireCluster(directory);
    return new LocalCluster(
        directory.toRealPath(),
        ClusterOptions.parse(Files.readAllLines(directory.resolve(OPTIONS_FILE_NAME))));
  }

  private static void requireCluster(Path directory) {
    if (!Files.exists(directory.resolve(OPTIONS_FILE_NAME))) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "%s holds no cluster: %s is missing",
          directory,
          OPTIONS_FILE_NAME);
    }
  }

  /**
   * A subcommand. It holds the directory's lock, so that two commands never start the same node.
   */
  abstract static class Subcommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "Holds the cluster's options, logs and default store.")
    Path directory = Path.of("");

    @Spec CommandSpec specification = CommandSpec.create();

    abstract int run(Path realDirectory, List<String> savedArguments, PrintWriter output)
        throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Path optionsFile = directory.resolve(OPTIONS_FILE_NAME);
      if (!(this instanceof Start)) {
        requireCluster(directory);
      }
      Path realDirectory = Files.createDirectories(directory).toRealPath();
      return runLocked(
          realDirectory,
          () ->
              run(
                  realDirectory,
                  Files.exists(optionsFile) ? Files.readAllLines(optionsFile) : List.of(),
                  specification.commandLine().getOut()));
    }

    int runLocked(Path realDirectory, ClusterLocks.LockedAction action)
        throws IOException, InterruptedException {
      return ClusterLocks.runLocked(realDirectory.resolve(ClusterLocks.COMMAND_LOCK_NAME), action);
    }
  }

  @Command(
      name = "start",
      description =
          "Starts the nodes that are down, and returns when the cluster is ready. Options are saved for later runs.")
  static final class Start extends Subcommand {
    @Mixin ClusterOptions givenOptions = new ClusterOptions();

    @Override
    int run(Path realDirectory, List<String> savedArguments, PrintWriter output)
        throws IOException, InterruptedException {
      List<String> arguments = overrideArguments(savedArguments);
      ClusterOptions options = ClusterOptions.parse(arguments);
      ClusterOptions savedOptions = ClusterOptions.parse(savedArguments);
      if (new LocalCluster(realDirectory, savedOptions).isRunning()
          && !options.createNodes(realDirectory).equals(savedOptions.createNodes(realDirectory))) {
        throw WharfException.format(
            SqlState.CONFIG_FILE_ERROR,
            "the cluster runs with the options %s: stop it before changing them to %s",
            savedArguments,
            arguments);
      }
      Files.move(
          Files.write(realDirectory.resolve(OPTIONS_FILE_NAME + ".new"), arguments),
          realDirectory.resolve(OPTIONS_FILE_NAME),
          StandardCopyOption.ATOMIC_MOVE);
      LocalCluster cluster = new LocalCluster(realDirectory, options);
      cluster.start();
      cluster.printNodes(output);
      return 0;
    }

    private List<String> overrideArguments(List<String> savedArguments) {
      List<String> arguments = new ArrayList<>(savedArguments);
      for (OptionSpec option : specification.commandLine().getParseResult().matchedOptionsSet()) {
        String name = option.longestName();
        if (!name.equals("--directory") && !name.equals(ConfigurationFile.OPTION_NAME)) {
          arguments.removeIf(argument -> ClusterOptions.getOptionName(argument).equals(name));
          Object value = option.getValue();
          List<?> values =
              switch (value) {
                case List<?> list -> list;
                case Optional<?> optional -> optional.stream().toList();
                default -> List.of(value);
              };
          values.forEach(element -> arguments.add(name + "=" + element));
        }
      }
      arguments.sort(Comparator.comparing(ClusterOptions::getOptionName));
      return arguments;
    }
  }

  @Command(
      name = "status",
      description = "Lists the nodes. The exit code is 1 unless the cluster is ready.")
  static final class Status extends Subcommand {
    /** It changes nothing, and so waits for no other command. */
    @Override
    int runLocked(Path realDirectory, ClusterLocks.LockedAction action)
        throws IOException, InterruptedException {
      return action.run();
    }

    @Override
    int run(Path realDirectory, List<String> savedArguments, PrintWriter output)
        throws IOException {
      LocalCluster cluster = new LocalCluster(realDirectory, ClusterOptions.parse(savedArguments));
      cluster.printNodes(output);
      Optional<String> problem =
          cluster.isRunning()
              ? cluster.createProbe().findProblem()
              : Optional.of("no node is running");
      output.println(problem.map(cause -> "not ready: " + cause).orElse("ready"));
      return problem.isEmpty() ? 0 : 1;
    }
  }

  @Command(name = "restart", description = "Drains and restarts the nodes, one at a time.")
  static final class Restart extends Subcommand {
    @Override
    int run(Path realDirectory, List<String> savedArguments, PrintWriter output)
        throws IOException, InterruptedException {
      new LocalCluster(realDirectory, ClusterOptions.parse(savedArguments)).restart(output);
      return 0;
    }
  }

  @Command(name = "stop", description = "Stops every node without a drain. The data stays.")
  static final class Stop extends Subcommand {
    @Override
    int runLocked(Path realDirectory, ClusterLocks.LockedAction action)
        throws IOException, InterruptedException {
      return ClusterLocks.runLocked(
          realDirectory.resolve(ClusterLocks.STOP_LOCK_NAME),
          () -> super.runLocked(realDirectory, action));
    }

    @Override
    int run(Path realDirectory, List<String> savedArguments, PrintWriter output)
        throws IOException, InterruptedException {
      new LocalCluster(realDirectory, ClusterOptions.parse(savedArguments)).stop();
      output.println("stopped");
      return 0;
    }
  }
}
