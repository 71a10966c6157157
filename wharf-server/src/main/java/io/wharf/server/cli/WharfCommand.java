package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.text.UriCredentials;
import java.net.URI;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/wharf}. */
@Command(
    name = "wharf",
    description = "A massively parallel SQL engine with row-level DELETE, UPDATE and MERGE.",
    subcommands = {
      ClusterCommand.class,
      CoordinatorCommand.class,
      WorkerCommand.class,
      DrainCommand.Group.class,
      StoreCommand.VerifyCommand.class,
      StoreCommand.ForgetNodeCommand.class,
      StoreCommand.DeclareStoppedCommand.class,
      StoreCommand.BackupCommand.class,
      StoreCommand.RestoreCommand.class
    },
    footer = {
      "  version      Shows the version.",
      "  demo         Starts a local cluster, loads data and runs the main job.",
      "  bench        Runs a benchmark scenario against a JDBC URL.",
      "  bench-bi     Runs the dashboards of a BI tool beside writes, and checks the answers.",
      "  bench-sql    Times TPC-H or another SQL suite against a JDBC URL."
    })
public final class WharfCommand {
  private static final int MIN_CARRIER_COUNT = 4;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean showsHelp;

  private WharfCommand() {}

  public static void main(String[] arguments) {
    // Virtual threads are not preempted, so with one carrier any long handler would stall all
    // calls.
    System.getProperties()
        .putIfAbsent(
            "jdk.virtualThreadScheduler.parallelism",
            Integer.toString(
                Math.max(MIN_CARRIER_COUNT, Runtime.getRuntime().availableProcessors())));
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return registerConverters(ConfigurationFile.install(new CommandLine(new WharfCommand())))
        .setParameterExceptionHandler(
            (exception, _) -> {
              CommandLine command = exception.getCommandLine();
              command.getErr().println("wharf: " + exception.getMessage());
              CommandLine.UnmatchedArgumentException.printSuggestions(exception, command.getErr());
              command
                  .getErr()
                  .printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
              return CommandLine.ExitCode.USAGE;
            })
        .setUsageHelpAutoWidth(true)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              WharfException error = WharfException.from(exception);
              if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
                throw exception;
              }
              commandLine.getErr().println("wharf: " + error.getMessage());
              return 1;
            });
  }

  /** Makes paths absolute, so that saved options do not depend on the working directory. */
  static CommandLine registerConverters(CommandLine commandLine) {
    return commandLine
        .registerConverter(NodeAddress.class, NodeAddress::parse)
        .registerConverter(ByteSize.class, ByteSize::parse)
        .registerConverter(Path.class, WharfCommand::parsePath)
        .registerConverter(URI.class, WharfCommand::parseUri);
  }

  private static URI parseUri(String text) {
    if (UriCredentials.arePresentIn(text)) {
      throw new CommandLine.TypeConversionException(
          "a URI must not hold credentials or query parameters: use the AWS SDK's default chain");
    }
    return text.contains("://")
        ? URI.create(text)
        : URI.create(parsePath(text).toUri().toString().replaceFirst("(?<=[^/])/$", ""));
  }

  private static Path parsePath(String text) {
    return Path.of(text).toAbsolutePath().normalize();
  }
}
