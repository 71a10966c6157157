package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The object names of one warehouse's log slots. Those up to {@code lastFlatSequence} are flat,
 * {@code log/<sequence>}, and the later ones are {@code log/<warehouse id>/<sequence>}.
 *
 * <p>Invariant: a late write of a warehouse that a restore has replaced fills no slot of the
 * restored one, whose only flat slot is slot 0.
 */
public record SlotNames(UUID warehouseId, long lastFlatSequence) {
  public static final String PREFIX = "log/";

  /** The name of slot 0, which tells what a store holds. */
  public static final String FIRST_NAME = PREFIX + LogStore.pad(0);

  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          PREFIX + "(?:(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})/)?(00\\d{18})");

  /** The components of a name. {@code warehouseId} is null for a flat one. */
  record ParsedName(@Nullable UUID warehouseId, long sequence) {}

  /** The result is right for the slots up to the one after {@code snapshot}. */
  public static SlotNames of(Snapshot snapshot) {
    return new SlotNames(snapshot.getWarehouseId(), snapshot.getFormat().lastFlatSequence());
  }

  /** Returns null if {@code name} is not that of a slot of any warehouse. */
  static @Nullable ParsedName parse(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? new ParsedName(
            matcher.group(1) == null ? null : UUID.fromString(matcher.group(1)),
            Long.parseLong(matcher.group(2)))
        : null;
  }

  public String getName(long sequence) {
    return (sequence <= lastFlatSequence ? PREFIX : getWarehousePrefix()) + LogStore.pad(sequence);
  }

  public String getWarehousePrefix() {
    return PREFIX + warehouseId + "/";
  }

  /** Parses the content of slot {@code sequence}, or throws XX001 or 0A000. */
  Stored.Entry parseEntry(long sequence, byte[] bytes) {
    return parseEntry(getName(sequence), sequence, bytes);
  }

  static Stored.Entry parseFirstEntry(byte[] bytes) {
    return parseEntry(FIRST_NAME, 0, bytes);
  }

  private static Stored.Entry parseEntry(String name, long sequence, byte[] bytes) {
    Stored.Entry entry =
        bytes.length >= LargeEntries.MIN_BYTES
            ? LargeEntries.parseEntry(name, bytes)
            : Envelope.ENTRY.unwrap(name, bytes, Stored.Entry.parser());
    if (entry.getSequence() != sequence) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED, "object \"%s\" holds entry %d", name, entry.getSequence());
    }
    return entry;
  }

  /** Throws XX001 if the object {@code objectName} has another warehouse's id. */
  void requireWarehouse(String objectName, UUID actualId) {
    if (!actualId.equals(warehouseId)) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" belongs to warehouse %s, not %s",
          objectName,
          actualId,
          warehouseId);
    }
  }
}
