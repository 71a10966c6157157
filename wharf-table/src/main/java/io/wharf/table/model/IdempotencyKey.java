package io.wharf.table.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client's name for one transaction, bound to what the transaction wrote.
 *
 * @param name unique in the warehouse: see {@link #qualifyName}
 * @param digest identifies the committed writes; empty if the key is aborted or of log format 1
 * @param aborted whether the key records that no transaction has committed with it, or ever will
 * @param writes null if the key is aborted, precedes log format 4, or has too many results
 */
public record IdempotencyKey(
    String name, String digest, boolean aborted, @Nullable StoredWrites writes) {
  private static final int MAX_NAME_BYTES = 256;
  private static final Pattern OWNER_PREFIX = Pattern.compile("(?:\"[^\"]*+\")++\\.");

  /** Returns the stored name of {@code key}, so that no user's key discards another's write. */
  public static String qualifyName(Role owner, String key) {
    return owner.isBuiltIn() ? key : "\"" + owner.name().replace("\"", "\"\"") + "\"." + key;
  }

  /** Throws 22023 unless {@code owner} may use the unqualified {@code key}. */
  public static void requireValidName(Role owner, String key) {
    int byteCount = key.getBytes(UTF_8).length;
    if (byteCount > MAX_NAME_BYTES) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "wharf.idempotency_key has %d bytes: expected at most %d",
          byteCount,
          MAX_NAME_BYTES);
    }
    if (owner.isBuiltIn() && OWNER_PREFIX.matcher(key).lookingAt()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "wharf.idempotency_key '%s' starts with a quoted name and a period, which denote the key of another user",
          key);
    }
  }

  public boolean isOwnedBy(Role role) {
    return getOwnerPrefix().equals(qualifyName(role, ""));
  }

  private String getOwnerPrefix() {
    Matcher prefix = OWNER_PREFIX.matcher(name);
    return prefix.lookingAt() ? prefix.group() : "";
  }

  public String getUnqualifiedName() {
    return name.substring(getOwnerPrefix().length());
  }
}
