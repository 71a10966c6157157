package io.wharf.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory or S3 prefix that one COPY TO fills. Task attempts stage files under a hidden name,
 * and the coordinator publishes those of the accepted attempts. Thread-safe.
 *
 * <p>Invariant: the directory had no other visible file, no file is replaced, and once it has
 * {@link #SUCCESS_NAME}, its visible files hold each row exactly once.
 */
public final class ExportDirectory {
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final String LOCK_NAME = "_wharf-export.lock";
  private static final String STAGING_PREFIX = "_wharf-staging-";

  /** A file of an attempt, and the subdirectory for it, which is empty or ends with '/'. */
  public record StagedFile(String name, String subdirectory) {}

  private final String location;
  private final UUID exportId;

  /** Null for a local directory. */
  private final @Nullable S3ObjectStore bucket;

  /** The directory's path, or its key prefix. */
  private final String prefix;

  private final Queue<String> publishedNames = new ConcurrentLinkedQueue<>();

  /** {@code location} ends with '/'. */
  public ExportDirectory(ExternalFiles externalFiles, String location, UUID exportId) {
    this.location = location;
    this.exportId = exportId;
    Matcher s3 = ExternalFiles.S3_LOCATION.matcher(location);
    bucket = s3.matches() ? externalFiles.openBucket(s3.group(1)) : null;
    prefix = s3.matches() ? s3.group(2) : ExternalFiles.removeFileScheme(location);
  }

  /** Takes the directory for this export, or throws 58P02 if it has files or another export. */
  public void acquire() throws IOException {
    if (bucket == null) {
      Files.createDirectories(Path.of(prefix));
    }
    if (!createFile(LOCK_NAME, exportId.toString().getBytes(UTF_8))) {
      throw WharfException.format(
          SqlState.DUPLICATE_FILE,
          "another COPY TO is writing to \"%s\", or was interrupted: export to a new directory, or delete this one",
          location);
    }
    try {
      if (listNames("").stream()
          .anyMatch(name -> !name.equals(LOCK_NAME) && !name.startsWith(STAGING_PREFIX))) {
        throw WharfException.format(
            SqlState.DUPLICATE_FILE,
            "\"%s\" is not empty, and COPY TO neither replaces files nor adds to them",
            location);
      }
      if (bucket == null) {
        Files.createDirectory(Path.of(prefix + getStagingDirectory()));
      }
    } catch (IOException | RuntimeException e) {
      deleteFiles(List.of(LOCK_NAME));
      throw e;
    }
  }

  /**
   * Stores {@code content} under a hidden name that ends with {@code suffix}, and returns that
   * name.
   */
  public String stageFile(byte[] content, String suffix) throws IOException {
    String name = UUID.randomUUID() + suffix;
    if (bucket == null && !Files.isDirectory(Path.of(prefix + getStagingDirectory()))) {
      throw WharfException.format(
          SqlState.UNDEFINED_FILE,
          "a worker does not see the coordinator's directory \"%s\": export to a path that all nodes share, or to an s3:// URI",
          location);
    }
    if (!createFile(getStagingDirectory() + name, content)) {
      throw new FileAlreadyExistsException(location + getStagingDirectory() + name);
    }
    return name;
  }

  /**
   * Gives {@code file} a visible name that has {@code index} and the export's id, and so is new.
   */
  public void publishFile(StagedFile file, int index) throws IOException {
    String source = prefix + getStagingDirectory() + file.name();
    String name =
        "%spart-%05d-%s%s"
            .formatted(
                file.subdirectory(),
                index,
                exportId,
                file.name().substring(file.name().indexOf('.')));
    if (bucket != null) {
      publishedNames.add(name); // A request that fails may still have created the object.
      bucket.copyObject(source, prefix + name);
      return;
    }
    Path directory = Files.createDirectories(Path.of(prefix + file.subdirectory()));
    Files.createLink(Path.of(prefix + name), Path.of(source));
    publishedNames.add(name);
    for (Path parent = directory;
        parent != null && parent.startsWith(prefix);
        parent = parent.getParent()) {
      LocalFiles.syncDirectory(parent);
    }
  }

  /** Marks the export as complete, or else deletes the files that it has published. */
  public void release(boolean isComplete) throws IOException {
    if (!isComplete) {
      deleteFiles(List.copyOf(publishedNames));
    } else if (createFile(SUCCESS_NAME, new byte[0]) && bucket == null) {
      LocalFiles.syncDirectory(Path.of(prefix));
    }
    deleteFiles(listNames(getStagingDirectory()));
    try {
      if (bucket == null) {
        Files.deleteIfExists(Path.of(prefix + getStagingDirectory()));
      }
    } catch (DirectoryNotEmptyException _) {
      // An attempt that was canceled has staged another file, which stays hidden.
    }
    deleteFiles(List.of(LOCK_NAME));
  }

  private String getStagingDirectory() {
    return STAGING_PREFIX + exportId + "/";
  }

  /** Returns false if the file exists. */
  private boolean createFile(String name, byte[] content) throws IOException {
    if (bucket != null) {
      return bucket.createObject(prefix + name, content);
    }
    try (FileChannel channel =
        FileChannel.open(
            Path.of(prefix + name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(false);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  /** Returns the names of the files below {@code subdirectory}, relative to the directory. */
  private List<String> listNames(String subdirectory) throws IOException {
    if (bucket != null) {
      return bucket.list(prefix + subdirectory).stream()
          .map(ObjectStore.ObjectInfo::name)
          .filter(name -> !name.endsWith("/"))
          .map(name -> name.substring(prefix.length()))
          .toList();
    }
    Path root = Path.of(prefix).toRealPath();
    try (Stream<Path> paths =
        Files.find(
            root.resolve(subdirectory), Integer.MAX_VALUE, (_, file) -> !file.isDirectory())) {
      return paths.map(path -> root.relativize(path).toString()).toList();
    }
  }

  private void deleteFiles(List<String> names) throws IOException {
    if (bucket != null) {
      for (List<String> batch :
          names.stream().map(name -> prefix + name).gather(Gatherers.windowFixed(1000)).toList()) {
        bucket.deleteAll(batch);
      }
      return;
    }
    for (String name : names) {
      Files.deleteIfExists(Path.of(prefix + name));
    }
  }
}
