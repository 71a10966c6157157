package io.wharf.table.model;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * The logged format version of a warehouse.
 *
 * @param version 0 until an entry records one
 * @param lastFlatSequence the entry that first recorded a version. The names of all later slots
 *     hold the warehouse id
 */
public record LogFormat(int version, long lastFlatSequence) {
  /** The version that this release writes, and the highest that it reads. */
  public static final int CURRENT_VERSION = 5;

  public static final LogFormat UNRECORDED = new LogFormat(0, Long.MAX_VALUE);

  /** Returns the format after entry {@code sequence} has recorded {@code newVersion}, or 0A000. */
  public LogFormat recordVersion(int newVersion, long sequence) {
    if (newVersion > CURRENT_VERSION) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the warehouse has log format %d, but this release reads only formats up to %d",
          newVersion,
          CURRENT_VERSION);
    }
    return newVersion <= version
        ? this
        : new LogFormat(newVersion, Math.min(lastFlatSequence, sequence));
  }
}
