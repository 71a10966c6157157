package io.wharf.storage;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object store in a directory, which any number of processes may share.
 *
 * <p>Invariant: a name appears only when its content is complete and synced. The name itself is
 * visible before it is durable, so writers and readers of whole objects both sync its directory.
 *
 * <p>A conditional replacement takes no lock, which a paused process could hold. A write first
 * stages its file, and then deletes the staged files of the writes that it conflicts with, so that
 * their renames fail. Of two such writes, the later to stage either aborts the other or sees its
 * result.
 */
public final class DirectoryObjectStore implements ObjectStore {
  private static final String TEMPORARY_DIRECTORY = ".temporary";
  private static final String REPLACEMENT_TAG = "replace-";
  private static final Pattern NETWORK_FILE_SYSTEM =
      Pattern.compile("nfs\\d*|cifs|smb.*|9p|virtiofs|fuse(\\.(?!fuse-overlayfs).*)?");
  private static final Pattern DISK_FULL_MESSAGE =
      Pattern.compile("No space left on device|Disk quota exceeded");

  private final Path root;
  private final Path temporaryDirectory;
  final ReserveFiles reserve;

  /** Directories whose own names are known to be durable. None is ever deleted. */
  private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

  /** Opens the store in {@code directory}, which it creates if necessary. */
  public DirectoryObjectStore(Path directory) throws IOException {
    root = directory.toAbsolutePath().normalize();
    temporaryDirectory = root.resolve(TEMPORARY_DIRECTORY);
    reserve = new ReserveFiles(root.resolve(".reserve"), temporaryDirectory);
    Path existingAncestor = root;
    while (!Files.exists(existingAncestor)) {
      existingAncestor = getParent(existingAncestor);
    }
    durableDirectories.add(existingAncestor);
    LocalFiles.createPrivateDirectory(root);
    createDurableDirectory(temporaryDirectory);
  }

  static boolean cachesAbsentNames(String fileSystemType) {
    return NETWORK_FILE_SYSTEM.matcher(fileSystemType).matches();
  }

  /** Fails unless the file system can hold a commit log. Any file system can hold a backup. */
  void requireLocalFileSystem() throws IOException {
    String fileSystem = Files.getFileStore(root).type();
    if (cachesAbsentNames(fileSystem)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "store directory \"%s\" is on %s, which caches absent names and so could hide a commit:"
              + " use a local directory or an S3 store",
          root,
          fileSystem);
    }
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    Path path = resolve(name);
    String prefix = getStagingPrefix(name);
    Path temporaryFile;
    do {
      temporaryFile = stage(prefix + "put-", path, parts);
      abortStagedWrites(prefix + REPLACEMENT_TAG, null);
    } while (!publish(temporaryFile, path));
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    Path path = resolve(name);
    Path temporaryFile =
        stage(getStagingPrefix(name) + REPLACEMENT_TAG, path, List.of(ByteBuffer.wrap(content)));
    try {
      abortStagedWrites(getStagingPrefix(name), temporaryFile);
      return Arrays.equals(get(name), expected) && publish(temporaryFile, path);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns false if {@code temporaryFile} has been deleted. */
  private static boolean publish(Path temporaryFile, Path destination) throws IOException {
    try {
      Files.move(temporaryFile, destination, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (Files.deleteIfExists(temporaryFile)) {
        throw e;
      }
      return false;
    }
    LocalFiles.syncDirectory(getParent(destination));
    return true;
  }

  /**
   * Deletes the staged files that start with {@code prefix}, except {@code ownFile} if not null.
   */
  private void abortStagedWrites(String prefix, @Nullable Path ownFile) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            temporaryDirectory, file -> file.getFileName().toString().startsWith(prefix))) {
      for (Path file : files) {
        if (!file.equals(ownFile)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private static String getStagingPrefix(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)) + "-";
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    Path path = resolve(name);
    Path temporaryFile = stageOrUseReserve(path, content);
    try {
      Files.createLink(path, temporaryFile);
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (NoSuchFileException e) {
      if (Files.exists(temporaryFile)) {
        throw e;
      }
      // removeAbandonedWrites deleted the staged file.
      return putIfAbsent(name, content);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    LocalFiles.syncDirectory(getParent(path));
    return true;
  }

  private Path stageOrUseReserve(Path destination, byte[] content) throws IOException {
    try {
      return stage("", destination, List.of(ByteBuffer.wrap(content)));
    } catch (WharfException e) {
      Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
      try {
        if (e.getSqlState() == SqlState.DISK_FULL && reserve.tryWriteFile(temporaryFile, content)) {
          createDurableDirectory(getParent(destination));
          return temporaryFile;
        }
      } catch (IOException reserveFailure) {
        Files.deleteIfExists(temporaryFile);
        e.addSuppressed(reserveFailure);
      }
      throw e;
    }
  }

  /** Writes a temporary file. Nothing is visible yet, so a full disk is a definite failure. */
  private Path stage(String prefix, Path destination, List<ByteBuffer> parts) throws IOException {
    Path temporaryFile = temporaryDirectory.resolve(prefix + UUID.randomUUID());
    try {
      LocalFiles.writeSynced(temporaryFile, parts);
      createDurableDirectory(getParent(destination));
      return temporaryFile;
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      if (DISK_FULL_MESSAGE.matcher(String.valueOf(e.getMessage())).find()) {
        throw new WharfException(
            SqlState.DISK_FULL,
            "could not write \"%s\": %s".formatted(destination, e.getMessage()),
            e);
      }
      throw e;
    }
  }

  /** Syncs the parent even if the directory exists, since its creator may not have done so yet. */
  private void createDurableDirectory(Path directory) throws IOException {
    if (!durableDirectories.contains(directory)) {
      createDurableDirectory(getParent(directory));
      LocalFiles.createStoreDirectory(directory);
      LocalFiles.syncDirectory(getParent(directory));
      durableDirectories.add(directory);
    }
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    Path path = resolve(name);
    byte[] content;
    try {
      content = Files.readAllBytes(path);
    } catch (NoSuchFileException _) {
      requireMounted();
      return null;
    }
    LocalFiles.syncDirectory(getParent(path));
    return content;
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    try {
      LocalFiles.readRange(resolve(name), offset, length, target);
    } catch (NoSuchFileException e) {
      requireMounted();
      throw e;
    }
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return listAfter(prefix, "");
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    collectObjects(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, startName, objects);
    requireMounted();
    objects.sort(Comparator.comparing(ObjectInfo::name));
    return objects;
  }

  /** {@code directoryName} is empty or ends with '/'. */
  private void collectObjects(
      String directoryName, String prefix, String startName, List<ObjectInfo> objects)
      throws IOException {
    Path directory = directoryName.isEmpty() ? root : resolve(directoryName);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = directoryName + entry.getFileName();
        boolean mayFollowStart = name.compareTo(startName) > 0 || startName.startsWith(name + "/");
        if (name.startsWith(prefix) && mayFollowStart) {
          BasicFileAttributes attributes = findAttributes(entry);
          if (attributes != null && attributes.isDirectory()) {
            // No object can be in a hidden directory, such as that of unfinished writes.
            if (!entry.getFileName().toString().startsWith(".")) {
              collectObjects(name + "/", prefix, startName, objects);
            }
          } else if (attributes != null) {
            objects.add(new ObjectInfo(name, attributes.size()));
          }
        }
      }
    } catch (NoSuchFileException _) {
      // No object has this prefix.
    }
  }

  @Override
  public void delete(String name) throws IOException {
    deleteAll(List.of(name));
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    Set<Path> directories = new HashSet<>();
    try {
      StoreSteps.attemptAll(
          names,
          name -> {
            Path path = resolve(name);
            directories.add(getParent(path));
            // A replacement that compared the object before its deletion must not restore it.
            while (Files.deleteIfExists(path)) {
              abortStagedWrites(getStagingPrefix(name) + REPLACEMENT_TAG, null);
            }
          });
    } finally {
      // A purge is logged after its deletions. An earlier caller may have failed before its sync.
      for (Path directory : directories) {
        if (Files.isDirectory(directory)) {
          LocalFiles.syncDirectory(directory);
        }
      }
    }
    requireMounted();
  }

  @Override
  public void removeAbandonedWrites(Duration minimumAge) throws IOException {
    Instant cutoff = Instant.now().minus(minimumAge);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(temporaryDirectory)) {
      for (Path entry : entries) {
        BasicFileAttributes attributes = findAttributes(entry);
        if (attributes != null && attributes.lastModifiedTime().toInstant().isBefore(cutoff)) {
          Files.deleteIfExists(entry);
        }
      }
    }
    // Each collection ends here, and may have freed the space.
    if (reserve.exists()) {
      reserve.refillFiles();
    }
  }

  @Override
  public void releaseReservedSpace() throws IOException {
    reserve.releaseFiles();
  }

  @Override
  public void close() {}

  /** Returns null if {@code path} has been deleted. */
  private static @Nullable BasicFileAttributes findAttributes(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** An unmounted store must not look empty: an absent log entry proves that there is no commit. */
  private void requireMounted() throws IOException {
    if (!Files.isDirectory(temporaryDirectory)) {
      throw new IOException("store directory \"" + root + "\" is no longer accessible");
    }
  }

  private Path resolve(String name) {
    if (name.isEmpty() || name.startsWith("/") || name.startsWith(".") || name.contains("/.")) {
      throw new IllegalArgumentException(
          "object name \""
              + name
              + "\" is empty, absolute or has a component that starts with '.'");
    }
    return root.resolve(name);
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.getParent());
  }
}
