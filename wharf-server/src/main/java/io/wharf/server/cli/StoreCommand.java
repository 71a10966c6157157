package io.wharf.server.cli;

import io.wharf.coordinator.commit.StopDeclaration;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import io.wharf.table.Environment;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.CopyReport;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that work on a store without a node. */
abstract class StoreCommand implements Callable<Integer> {
  @Option(
      names = "--store",
      required = true,
      paramLabel = "URI",
      description = "s3://bucket/prefix or a directory.")
  URI storeUri = URI.create("");

  @Mixin S3ServiceOptions s3Options = new S3ServiceOptions();
  @Spec CommandSpec specification = CommandSpec.create();

  /** Opens {@code --store} with its adopted files. */
  final ObjectStore openWarehouse(ExternalFiles externalFiles) throws IOException {
    return new AdoptingObjectStore(openExisting(storeUri, s3Options.toS3Options()), externalFiles);
  }

  /** Opening a directory store would create it. */
  static ObjectStore openExisting(URI uri, S3Options options) throws IOException {
    if ("file".equals(uri.getScheme()) && !Files.isDirectory(Path.of(uri.getPath()))) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR, "directory %s does not exist", uri.getPath());
    }
    return ObjectStores.open(uri, options);
  }

  final int printReport(String verb, CopyReport report) {
    specification
        .commandLine()
        .getOut()
        .printf(
            "%s version %d of %s: %d objects, %d bytes copied%n",
            verb,
            report.snapshot().getSequence(),
            Instant.ofEpochMilli(report.snapshot().getTimestampMillis()),
            report.objectCount(),
            report.copiedBytes());
    report
        .warnings()
        .forEach(warning -> specification.commandLine().getErr().println("warning: " + warning));
    return 0;
  }

  /** How the backup's S3 service differs from the store's. */
  static final class BackupServiceOptions {
    @Option(
        names = "--backup-s3-endpoint",
        paramLabel = "URL",
        description = "Default: --s3-endpoint.")
    Optional<URI> endpoint = Optional.empty();

    @Option(
        names = "--backup-s3-region",
        paramLabel = "REGION",
        description = "Default: --s3-region.")
    Optional<String> region = Optional.empty();

    S3Options toS3Options(S3ServiceOptions defaults) {
      return new S3Options(
          endpoint.or(() -> defaults.endpoint).orElse(null),
          region.or(() -> defaults.region).orElse(null),
          defaults.usesPathStyle,
          null);
    }
  }

  @Command(
      name = "verify",
      description =
          "Reads every object of a warehouse or a backup, and lists the damaged ones. The exit code is 3 if there are any.")
  static final class VerifyCommand extends StoreCommand {
    private static final int CORRUPTION_EXIT_CODE = 3;

    @Option(names = "--skip-history", description = "Skips the files that only past versions need.")
    boolean skipsHistory;

    @Override
    public Integer call() throws IOException {
      try (ExternalFiles externalFiles = new ExternalFiles(s3Options.toS3Options());
          ObjectStore store = openWarehouse(externalFiles)) {
        Verifier.Report report = Verifier.verify(store, !skipsHistory);
        PrintWriter output = specification.commandLine().getOut();
        report.corruptions().forEach(output::println);
        if (report.lostSequence() > 0) {
          output.printf(
              "warning: the log once lost its last entries, up to version %d, and a coordinator has continued it without them%n",
              report.lostSequence());
        }
        output.printf(
            "checked %d objects, %d bytes: %d damaged%n",
            report.objectCount(), report.byteCount(), report.corruptions().size());
        return report.corruptions().isEmpty() ? 0 : CORRUPTION_EXIT_CODE;
      }
    }
  }

  @Command(
      name = "declare-stopped",
      description =
          "Declares that a lost coordinator process no longer runs, so that its successors can commit.")
  static final class DeclareStoppedCommand extends StoreCommand {
    @Parameters(paramLabel = "INCARNATION", description = "An id from the error of a commit.")
    UUID incarnationId = new UUID(0, 0);

    @Override
    public Integer call() throws IOException {
      try (ObjectStore store = openExisting(storeUri, s3Options.toS3Options())) {
        String address =
            StopDeclaration.declareStopped(
                Environment.createSystem(store, Thread::startVirtualThread), incarnationId);
        specification
            .commandLine()
            .getOut()
            .printf("declared incarnation %s at %s stopped%n", incarnationId, address);
        return 0;
      }
    }
  }

  @Command(
      name = "forget-node",
      description =
          "Declares that a retired node's local directory is wiped, so that purges no longer wait for it.")
  static final class ForgetNodeCommand extends StoreCommand {
    @Parameters(paramLabel = "HOST:PORT", description = "The node's --address.")
    String address = "";

    private static final int CONNECT_TIMEOUT_MILLIS = 3000;

    @Option(
        names = "--keep-directory",
        paramLabel = "DIR",
        description = "The absolute --local-directory of a node that now runs at that address.")
    Optional<Path> keptDirectory = Optional.empty();

    @Override
    public Integer call() throws IOException {
      NodeAddress node = NodeAddress.parse(address);
      if (keptDirectory.isEmpty() && isListening(node)) {
        throw WharfException.format(
            SqlState.CONFIG_FILE_ERROR,
            "a process listens on %s: stop that node, or name its directory with --keep-directory",
            address);
      }
      try (ObjectStore store = openExisting(storeUri, s3Options.toS3Options())) {
        List<LocalDirectoryId> registered = LocalDirectoryId.listRegistered(store);
        if (keptDirectory.isPresent()
            && !registered.contains(LocalDirectoryId.of(node, keptDirectory.get()))) {
          throw WharfException.format(
              SqlState.UNDEFINED_OBJECT,
              "no node at %s has registered the directory %s: --keep-directory must repeat the absolute --local-directory of the node that runs there",
              address,
              keptDirectory.get());
        }
        List<LocalDirectoryId> directories =
            registered.stream()
                .filter(directory -> directory.address().equals(node))
                .filter(
                    directory ->
                        keptDirectory.isEmpty()
                            || !directory.equals(LocalDirectoryId.of(node, keptDirectory.get())))
                .toList();
        if (directories.isEmpty()) {
          throw WharfException.format(
              SqlState.UNDEFINED_OBJECT,
              "no node with address %s is registered in %s",
              address,
              storeUri);
        }
        for (LocalDirectoryId directory : directories) {
          store.delete(directory.getObjectName());
        }
      }
      return 0;
    }

    /** A running node would fill its caches again, and registers only at its start. */
    private static boolean isListening(NodeAddress node) {
      try (Socket socket = new Socket()) {
        socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_TIMEOUT_MILLIS);
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }

  @Command(
      name = "backup",
      description = "Copies the newest snapshot to another store. Run it again to resume.")
  static final class BackupCommand extends StoreCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "URI",
        description = "An empty s3://bucket/prefix or directory.")
    URI backupUri = URI.create("");

    @Option(
        names = "--update",
        description = "Replaces a complete backup of this warehouse, and copies only what changed.")
    boolean replacesBackup;

    @Option(
        names = "--verify-all",
        description =
            "Reads every object that the backup already has. Default: 1 GiB of them, and those of a wrong size.")
    boolean verifiesAll;

    @Option(
        names = "--shard-count",
        paramLabel = "COUNT",
        description =
            "Divides the copying among this many runs, after which one without shards completes the backup.")
    int shardCount = 1;

    @Option(
        names = "--shard-index",
        paramLabel = "INDEX",
        description = "This run's shard, from 0. Default: 0.")
    int shardIndex;

    @Mixin BackupServiceOptions backupOptions = new BackupServiceOptions();

    @Override
    public Integer call() throws IOException {
      Backup.Options options =
          new Backup.Options(
              replacesBackup,
              verifiesAll ? Long.MAX_VALUE : Backup.Options.DEFAULT_SAMPLE_BYTES,
              shardIndex,
              shardCount);
      try (ExternalFiles externalFiles = new ExternalFiles(s3Options.toS3Options());
          ObjectStore store = openWarehouse(externalFiles);
          ObjectStore backup = ObjectStores.open(backupUri, backupOptions.toS3Options(s3Options))) {
        return printReport(
            shardCount == 1
                ? "backed up"
                : "copied shard %d of %d, and left the backup to be completed, at"
                    .formatted(shardIndex, shardCount),
            Backup.run(store, backup, options));
      }
    }
  }

  @Command(
      name = "restore",
      description =
          "Creates a warehouse in an empty --store from a backup. Run it again to resume.")
  static final class RestoreCommand extends StoreCommand {
    @Option(names = "--from", required = true, paramLabel = "URI", description = "The backup.")
    URI backupUri = URI.create("");

    @Option(
        names = "--erasures-from",
        paramLabel = "URI",
        description = "The original store or a newer backup, whose ERASE statements are repeated.")
    Optional<URI> erasureUri = Optional.empty();

    @Option(
        names = "--ignore-later-erasures",
        description = "Restores the rows of keys that were erased after the backup.")
    boolean ignoresLaterErasures;

    @Option(
        names = "--allow-unproven-erasures",
        description =
            "Applies the erasures that --erasures-from still holds, even if it may lack others.")
    boolean allowsUnprovenErasures;

    @Mixin BackupServiceOptions backupOptions = new BackupServiceOptions();

    @Override
    public Integer call() throws IOException {
      S3Options options = s3Options.toS3Options();
      try (ObjectStore backup = openExisting(backupUri, backupOptions.toS3Options(s3Options));
          ObjectStore erasureSource =
              erasureUri.isPresent() ? openExisting(erasureUri.get(), options) : null;
          ObjectStore store = ObjectStores.open(storeUri, options)) {
        return printReport(
            "restored",
            Restore.run(
                backup,
                store,
                erasureSource,
                erasureSource == null ? ignoresLaterErasures : allowsUnprovenErasures));
      }
    }
  }
}
