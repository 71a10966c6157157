package io.wharf.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;

/** Opens object stores by URI, and checks that they can hold a commit log. */
public final class ObjectStores {
  /** Holds the short-lived objects of checks, which a killed process may leave behind. */
  public static final String CHECK_PREFIX = "checks/";

  private ObjectStores() {}

  /** Opens {@code file:///directory}, a plain path, or {@code s3://bucket/prefix}. */
  public static ObjectStore open(URI uri, S3Options options) throws IOException {
    String authority = uri.getAuthority();
    String path = uri.getPath();
    boolean local = uri.getScheme() == null || uri.getScheme().equals("file");
    if (local && authority == null && path != null && !path.isEmpty()) {
      return new DirectoryObjectStore(Path.of(path));
    }
    if ("s3".equals(uri.getScheme()) && authority != null) {
      String prefix = path.replaceAll("^/+|/+$", "");
      return new S3ObjectStore(authority, prefix.isEmpty() ? "" : prefix + "/", options);
    }
    throw WharfException.format(
        SqlState.CONFIG_FILE_ERROR,
        "store \"%s\" is invalid: expected a directory, file:///directory or s3://bucket/prefix",
        uri);
  }

  /**
   * Returns the absolute path or {@code s3://} URI that precedes the names of a store's objects.
   */
  public static String getLocation(URI uri) {
    String location =
        "s3".equals(uri.getScheme())
            ? "s3://" + uri.getAuthority() + "/" + uri.getPath().replaceAll("^/+", "")
            : Path.of(uri.getPath()).toAbsolutePath().normalize().toString();
    return location.replaceAll("/+$", "") + "/";
  }

  /**
   * The start-up check: fails unless {@code store} honours put-if-absent. A directory also gets its
   * {@link ReserveFiles}.
   */
  public static void verifyPutIfAbsent(ObjectStore store) throws IOException {
    if (store instanceof DirectoryObjectStore directory) {
      directory.requireLocalFileSystem();
      directory.reserve.refillFiles();
    }
    try {
      writeCheckObject(store);
    } catch (WharfException e) {
      // Only a directory reports this, and its links are conditional. Nodes start to serve reads.
      if (e.getSqlState() != SqlState.DISK_FULL) {
        throw e;
      }
    }
  }

  private static void writeCheckObject(ObjectStore store) throws IOException {
    String name = CHECK_PREFIX + UUID.randomUUID();
    byte[] first = "first".getBytes(UTF_8);
    boolean wasAbsent = store.get(name) == null;
    // The result is ignored, since a retry may collide with its own earlier attempt.
    store.putIfAbsent(name, first);
    boolean replaced = store.putIfAbsent(name, "second".getBytes(UTF_8));
    boolean keptFirst = Arrays.equals(store.get(name), first);
    store.delete(name);
    if (!wasAbsent || replaced || !keptFirst) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the store would lose commits: after two conditional writes of \"%s\" (If-None-Match: *),"
              + " it did not refuse the second and return the first",
          name);
    }
  }
}
