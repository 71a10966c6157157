package io.wharf.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.exec.cache.DiskCacheSweeper;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers a node's local directory in the store, together with the disk that holds it.
 *
 * <p>Invariant: a directory that was replaced under its path stays registered, unless its volume
 * shows that it was wiped. No node confirms an eviction for it, so purges list it as residual.
 */
final class DiskRegistration {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskRegistration.class);
  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");
  private static final int UUID_BYTES = 16;

  /** A node that starts on a wiped directory serves nothing until the search has ended. */
  private static final int MAX_SEARCHED_ENTRY_COUNT = 20_000;

  /** One large directory must not use up the search. */
  private static final int MAX_LISTED_ENTRY_COUNT = 2_000;

  /**
   * The content of a registration.
   *
   * @param id the one in the directory's marker file
   * @param volumeDigest see {@link #computeVolumeDigest}
   */
  private record Disk(UUID id, UUID volumeDigest) {}

  private final Path directory;

  /** The path by which {@link LocalDirectoryId} knows the directory, which may have links. */
  private final Path configuredPath;

  /** Null if the directory is new or wiped, or was last used by an earlier release. */
  private final @Nullable UUID markedId;

  private DiskRegistration(Path directory, Path configuredPath) {
    this.configuredPath = configuredPath;
    this.directory = directory;
    markedId = readMarkedId(directory);
  }

  /** Creates {@code localDirectory} and its marker file if they are missing. */
  static DiskRegistration open(Path localDirectory) throws IOException {
    Path directory = Files.createDirectories(localDirectory).toRealPath();
    Path marker = directory.resolve(LocalDirectoryId.MARKER_FILE_NAME);
    if (Files.notExists(marker)) {
      Files.write(marker, new byte[0]);
    }
    return new DiskRegistration(directory, localDirectory.toAbsolutePath().normalize());
  }

  /** Writes to {@code store} only for a new disk, so that a node can restart on a full store. */
  void register(ObjectStore store, LocalDirectoryId directoryId, DiskCacheSweeper sweeper)
      throws IOException {
    byte[] stored = store.get(directoryId.getObjectName());
    Disk previous = parseDisk(stored);
    UUID volumeDigest = computeVolumeDigest();
    boolean isReplaced =
        previous != null && !previous.id().equals(markedId) && !isWiped(previous, volumeDigest);
    UUID id =
        markedId != null
            ? markedId
            : previous == null || isReplaced ? UUID.randomUUID() : previous.id();
    Disk current = new Disk(id, volumeDigest);
    if (previous != null && isReplaced) {
      store.put(
          new LocalDirectoryId(directoryId.address(), previous.id()).getObjectName(), List.of());
      LOGGER.warn(
          "{} is not the disk that this node last used: purges wait for that one until it returns, or until 'wharf forget-node {} --keep-directory {}'",
          directory,
          directoryId.address(),
          configuredPath);
    }
    if (markedId == null) {
      writeMarkedId(id);
    }
    if (markedId != null) {
      if (previous == null ? stored == null : !previous.id().equals(markedId)) {
        clearFormerRegistration(store, markedId);
      }
      removeReplacedRegistrations(store, markedId, sweeper);
    }
    if (current.equals(previous)) {
      return;
    }
    try {
      store.put(directoryId.getObjectName(), List.of(encodeIds(current.id(), volumeDigest)));
    } catch (IOException e) {
      if (stored == null || isReplaced) {
        throw e;
      }
      LOGGER.warn("could not update the registration of {}: {}", directory, e.toString());
    }
  }

  /** The node from which the disk {@code id} has come must not register it as replaced. */
  private static void clearFormerRegistration(ObjectStore store, UUID id) throws IOException {
    for (LocalDirectoryId registered : LocalDirectoryId.listRegistered(store)) {
      byte[] content = store.get(registered.getObjectName());
      Disk disk = parseDisk(content);
      if (content != null && disk != null && disk.id().equals(id)) {
        boolean _ = store.replaceIfEqual(registered.getObjectName(), content, new byte[0]);
      }
    }
  }

  /** A disk that has returned may have missed purges, which end with its registration. */
  private static void removeReplacedRegistrations(
      ObjectStore store, UUID id, DiskCacheSweeper sweeper) throws IOException {
    for (LocalDirectoryId registered : LocalDirectoryId.listRegistered(store)) {
      if (registered.pathDigest().equals(id)) {
        sweeper.retainObjects(_ -> false);
        store.delete(registered.getObjectName());
      }
    }
  }

  /** Returns whether the volume of {@code previous} is still here, without that directory. */
  private boolean isWiped(Disk previous, UUID volumeDigest) {
    if (!previous.volumeDigest().equals(volumeDigest)) {
      return false;
    }
    Path parent = directory.getParent();
    try (Stream<Path> siblings = parent == null ? Stream.empty() : Files.list(parent)) {
      return siblings.noneMatch(sibling -> previous.id().equals(readMarkedId(sibling)))
          && !searchVolume(previous.id());
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns whether a directory of this volume has {@code id}. The search visits the nearest ones
   * first, follows no link, and omits what it cannot read and the contents of other nodes.
   */
  private boolean searchVolume(UUID id) throws IOException {
    Object device = Files.getAttribute(directory, "unix:dev");
    Set<Path> visited = new HashSet<>(Set.of(directory));
    Queue<Path> pending = new ArrayDeque<>(visited);
    int remainingCount = MAX_SEARCHED_ENTRY_COUNT;
    while (!pending.isEmpty()) {
      Path current = pending.remove();
      UUID currentId = readMarkedId(current);
      if (id.equals(currentId)) {
        return true;
      }
      if (remainingCount <= 0 || (currentId != null && !directory.startsWith(current))) {
        continue;
      }
      List<Path> neighbors = listNeighbors(current);
      remainingCount -= neighbors.size();
      neighbors.stream()
          .filter(path -> isDirectoryOn(device, path) && visited.add(path))
          .forEach(pending::add);
    }
    return false;
  }

  private static List<Path> listNeighbors(Path current) {
    List<Path> neighbors = new ArrayList<>(Stream.ofNullable(current.getParent()).toList());
    try (Stream<Path> children = Files.list(current)) {
      children.limit(MAX_LISTED_ENTRY_COUNT).forEach(neighbors::add);
    } catch (IOException | UncheckedIOException _) {
      // The directory is unreadable, or was deleted since the listing of its parent.
    }
    return neighbors;
  }

  private static boolean isDirectoryOn(Object device, Path path) {
    try {
      return Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
          && Files.getAttribute(path, "unix:dev").equals(device);
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Identifies the directory's real path on its file system. A device number would be that of the
   * next disk too, and machines from one image have equal root directories.
   */
  private UUID computeVolumeDigest() throws IOException {
    Object device = Files.getAttribute(directory, "unix:dev");
    Path mountPoint = directory;
    while (mountPoint.getParent() != null
        && Files.getAttribute(mountPoint.getParent(), "unix:dev").equals(device)) {
      mountPoint = mountPoint.getParent();
    }
    BasicFileAttributes root = Files.readAttributes(mountPoint, BasicFileAttributes.class);
    // Java reports the modification time if the file system has no creation time.
    boolean hasCreationTime = !root.creationTime().equals(root.lastModifiedTime());
    String identity =
        String.join(
            "\n",
            directory.toString(),
            Files.getAttribute(mountPoint, "unix:ino").toString(),
            (hasCreationTime ? root.creationTime() : device).toString(),
            Files.isReadable(MACHINE_ID_FILE) ? Files.readString(MACHINE_ID_FILE) : "");
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8));
  }

  /**
   * Without its id, the directory counts as wiped at the next start, so a full disk is no error.
   */
  private void writeMarkedId(UUID id) {
    try {
      Files.writeString(directory.resolve(LocalDirectoryId.MARKER_FILE_NAME), id.toString());
    } catch (IOException e) {
      LOGGER.warn("could not write the id of {}: {}", directory, e.toString());
    }
  }

  private static @Nullable UUID readMarkedId(Path directory) {
    try {
      return UUID.fromString(
          Files.readString(directory.resolve(LocalDirectoryId.MARKER_FILE_NAME)));
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private static ByteBuffer encodeIds(UUID... ids) {
    ByteBuffer buffer = ByteBuffer.allocate(ids.length * UUID_BYTES);
    for (UUID id : ids) {
      buffer.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    }
    return buffer.flip();
  }

  /** Returns null for an absent or empty registration. */
  private static @Nullable Disk parseDisk(byte @Nullable [] content) {
    if (content == null || content.length != 2 * UUID_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(content);
    return new Disk(
        new UUID(buffer.getLong(), buffer.getLong()), new UUID(buffer.getLong(), buffer.getLong()));
  }
}
