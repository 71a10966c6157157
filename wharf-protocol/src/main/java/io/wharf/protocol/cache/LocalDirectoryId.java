package io.wharf.protocol.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Identifies a node's local directory. A node registers it in the store before it reads a row, so
 * that a purge also knows the directories of nodes that are down.
 *
 * @param pathDigest distinguishes the directories that were used at one address. For a disk that
 *     was replaced under its path, it is the id of that disk
 */
public record LocalDirectoryId(NodeAddress address, UUID pathDigest) {
  /** The file with the id of a local directory, by which location grants also exclude it. */
  public static final String MARKER_FILE_NAME = ".wharf-node";

  private static final String OBJECT_PREFIX = "nodes/";

  /** A cluster's directory, which may be the store's too, has other files under the prefix. */
  private static final Pattern OBJECT_NAME =
      Pattern.compile(OBJECT_PREFIX + "[^/]+%3A\\d+_[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  public static LocalDirectoryId of(NodeAddress address, Path directory) {
    return new LocalDirectoryId(
        address,
        UUID.nameUUIDFromBytes(directory.toAbsolutePath().normalize().toString().getBytes(UTF_8)));
  }

  /** The inverse of {@link #getObjectName}. */
  public static LocalDirectoryId parseObjectName(String name) {
    int separatorIndex = name.lastIndexOf('_');
    return new LocalDirectoryId(
        NodeAddress.parse(
            URLDecoder.decode(name.substring(OBJECT_PREFIX.length(), separatorIndex), UTF_8)),
        UUID.fromString(name.substring(separatorIndex + 1)));
  }

  public static List<LocalDirectoryId> listRegistered(ObjectStore store) throws IOException {
    return store.list(OBJECT_PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(OBJECT_NAME.asMatchPredicate())
        .map(LocalDirectoryId::parseObjectName)
        .toList();
  }

  /** Returns the name of the object that registers the directory. */
  public String getObjectName() {
    return OBJECT_PREFIX + URLEncoder.encode(address.toString(), UTF_8) + "_" + pathDigest;
  }
}
