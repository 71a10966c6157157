package io.wharf.table.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client's name for one transaction, bound to what the transaction wrote.
 *
 * @param name unique in the warehouse: see {@link #qualifyName}
 * @param digest identifies the statements and their parameters; empty if the key was stored without
 *     one, or is aborted
 * @param aborted whether the key records that no transaction has committed with it, or ever will
 */
public record IdempotencyKey(String name, String digest, boolean aborted) {
  private static final Pattern OWNER_PREFIX = Pattern.compile("(?:\"[^\"]*+\")++\\.");

  /** Returns the stored name of {@code key}, so that no user's key discards another's write. */
  public static String qualifyName(Role owner, String key) {
    return owner.isBuiltIn() ? key : "\"" + owner.name().replace("\"", "\"\"") + "\"." + key;
  }

  public boolean isOwnedBy(Role role) {
    return getOwnerPrefix().equals(qualifyName(role, ""));
  }

  /**
   * Returns whether the key was committed by writes whose chained digest is {@code writesDigest}.
   */
  boolean coversWrites(String writesDigest) {
    return digest.endsWith(DigestBuilder.computeDigest(name, writesDigest));
  }

  String getOwnerPrefix() {
    return getOwnerPrefix(name);
  }

  static String getOwnerPrefix(String keyName) {
    Matcher prefix = OWNER_PREFIX.matcher(keyName);
    return prefix.lookingAt() ? prefix.group() : "";
  }

  public String getUnqualifiedName() {
    return name.substring(getOwnerPrefix().length());
  }
}
