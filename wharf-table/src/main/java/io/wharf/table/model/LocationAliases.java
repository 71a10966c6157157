package io.wharf.table.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * An adopted file's location can hold partition values, so a purge replaces it by an alias.
 *
 * <p>Invariant: an alias has the digest of its location, so replay through either form adopts and
 * releases the same locations. It is the path of no file.
 */
public final class LocationAliases {
  private static final String PREFIX = "/.wharf-redacted/";

  private LocationAliases() {}

  public static boolean isAlias(String location) {
    return location.startsWith(PREFIX);
  }

  public static String createAlias(String location) {
    return PREFIX + computeDigest(location);
  }

  public static UUID computeDigest(String location) {
    return isAlias(location)
        ? UUID.fromString(location.substring(PREFIX.length()))
        : UUID.nameUUIDFromBytes(location.getBytes(UTF_8));
  }

  /**
   * Returns the text whose digest records that a link in a table's stored path led to {@code
   * realPath}.
   */
  public static String formatLinkTarget(String realPath) {
    return realPath + "\0target";
  }
}
