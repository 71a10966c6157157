package io.wharf.coordinator.access;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.schema.Privilege;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.LocalFiles;
import io.wharf.storage.RangeReader;
import io.wharf.table.access.AccessControl;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Securable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Confines the files that a role reads and writes to its granted locations. Thread-safe.
 *
 * <p>Invariant: unless the role is an administrator, each file is below a granted prefix, is
 * reached without a symbolic link, is neither hidden nor a {@link SecretFiles secret}, is not and
 * was not adopted by a table, and is in no directory of a warehouse, a backup or a node.
 */
public final class LocationGuard {
  private static final Pattern LOCATION =
      Pattern.compile("(s3://[^/]+)?(/(?!\\.\\.?(/|$))[^/\\x00]+)*+/?");
  private static final int MAX_PARALLEL_PROBE_COUNT = 32;

  /** The kernel's directories show the environment and the memory of each node. */
  private static final Pattern KERNEL_LOCATION =
      Pattern.compile("/(proc|sys)(/.*)?", Pattern.DOTALL);

  /** The files that mark the directory of a node, and that of {@code wharf cluster}. */
  private static final List<String> MARKER_FILE_NAMES =
      List.of(LocalDirectoryId.MARKER_FILE_NAME, "cluster.options");

  /**
   * The files that match a pattern.
   *
   * @param root the granted prefix; null for an administrator
   */
  public record Listing(List<ExternalFile> files, @Nullable String root) {}

  private final ExternalFiles externalFiles;
  private final String storeDirectory;

  public LocationGuard(ExternalFiles externalFiles, String storeLocation) {
    this.externalFiles = externalFiles;
    this.storeDirectory = appendSlash(ExternalFiles.removeFileScheme(storeLocation));
  }

  /** Returns the object that GRANT or REVOKE names by {@code text}, or throws 22023. */
  static Securable identifyPrefix(String text, AccessControl access) {
    String prefix = appendSlash(ExternalFiles.removeFileScheme(text));
    Securable object = Securable.ofLocation(prefix);
    if (access.getStoredLists().containsKey(object)) {
      return object;
    }
    if (text.isEmpty()
        || !LOCATION.matcher(prefix).matches()
        || ExternalFiles.findLiteralLength(prefix) < prefix.length()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "location \"%s\" is invalid: expected an absolute path or an s3:// URI, without wildcards, \".\" and \"..\"",
          text);
    }
    String realPrefix = appendSlash(resolveLinks(prefix));
    if (!realPrefix.equals(prefix)) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "location \"%s\" has a symbolic link: name \"%s\"",
          text,
          realPrefix);
    }
    return object;
  }

  /**
   * Returns the data files that match {@code pattern}, or throws 42501 unless {@code user} may read
   * all.
   */
  public Listing listReadableFiles(Authorizer user, String pattern, LongConsumer memoryReserver) {
    String root = user.requireOnLocation(pattern, Privilege.READ);
    try {
      if (root == null) {
        return new Listing(HiveLayout.listDataFiles(externalFiles, pattern, memoryReserver), null);
      }
      // The first check keeps the listing, and its errors, out of a forbidden directory.
      String location = requireNormalized(pattern);
      int literalLength = ExternalFiles.findLiteralLength(location);
      checkLocations(
          user,
          root,
          pattern,
          List.of(
              literalLength == location.length()
                  ? location
                  : location.substring(0, location.lastIndexOf('/', literalLength) + 1)));
      List<ExternalFile> files = HiveLayout.listDataFiles(externalFiles, pattern, memoryReserver);
      checkLocations(user, root, pattern, files.stream().map(ExternalFile::location).toList());
      return new Listing(files, root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Throws 42501 unless {@code user} may create the file or fill the directory {@code location}.
   * Returns the granted prefix, or null for an administrator.
   */
  public @Nullable String requireWritable(Authorizer user, String location) {
    String root = user.requireOnLocation(location, Privilege.WRITE);
    if (root != null) {
      checkLocations(user, root, location, List.of(requireNormalized(location)));
    }
    return root;
  }

  public List<RangeReader> openFiles(Listing listing) {
    return listing.files().stream().map(file -> externalFiles.open(file, listing.root())).toList();
  }

  private static String requireNormalized(String text) {
    String location = ExternalFiles.removeFileScheme(text);
    if (!LOCATION.matcher(location).matches()) {
      throw createError(text, "it has an empty part, \".\" or \"..\"");
    }
    return location;
  }

  /** An error names only {@code text}, since the names of the files are not the role's to see. */
  private void checkLocations(Authorizer user, String root, String text, List<String> locations) {
    Set<String> directories = new HashSet<>();
    for (String location : locations) {
      if (!location.startsWith(root)
          || !LOCATION.matcher(location).matches()
          || !appendSlash(resolveLinks(location)).equals(appendSlash(location))) {
        throw createError(text, "it reaches a symbolic link, or a name that leaves its directory");
      }
      if (location.startsWith(storeDirectory)) {
        throw createError(text, "it reaches the warehouse's store");
      }
      if (location.startsWith("/")
          && (KERNEL_LOCATION.matcher(location).matches()
              || SecretFiles.contains(Path.of(location)))) {
        throw createError(text, "it reaches a file with a node's secrets");
      }
      // Programs keep their credentials and their startup scripts under such names.
      if (location.startsWith("/") && location.indexOf("/.", root.length() - 1) >= 0) {
        throw createError(text, "it reaches a hidden file or directory");
      }
      if (user.snapshot().getFileLedger().isAdopted(location)
          || user.snapshot().getResidualCopies().hasOriginal(location)) {
        throw createError(
            text,
            "it reaches a file that a table has adopted, whose rows only that table may show");
      }
      int start = location.startsWith("/") ? 0 : "s3://".length();
      for (int end = location.indexOf('/', start); end >= 0; end = location.indexOf('/', end + 1)) {
        directories.add(location.substring(0, end + 1));
      }
    }
    if (directories.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_PARALLEL_PROBE_COUNT, directory -> isProtected(directory, root)))
        .anyMatch(Boolean::booleanValue)) {
      throw createError(text, "it reaches the directory of a warehouse, a backup or a node");
    }
  }

  /** The first log slot marks both a warehouse and a backup. */
  private boolean isProtected(String directory, String root) {
    try {
      for (String name : directory.startsWith("/") ? MARKER_FILE_NAMES : List.<String>of()) {
        if (externalFiles.exists(directory + name)) {
          return true;
        }
      }
      return externalFiles.exists(directory + SlotNames.FIRST_NAME);
    } catch (IOException e) {
      // The nodes' credentials may cover only the prefix that an administrator has granted.
      if (directory.length() < root.length() && ExternalFiles.isAccessDenied(e)) {
        return false;
      }
      throw new UncheckedIOException(e);
    }
  }

  private static String resolveLinks(String location) {
    try {
      return location.startsWith("/")
          ? LocalFiles.resolveExistingPart(Path.of(location)).toString()
          : location;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String appendSlash(String location) {
    return location.endsWith("/") ? location : location + "/";
  }

  private static WharfException createError(String text, String reason) {
    return WharfException.format(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for \"%s\": %s", text, reason);
  }
}
