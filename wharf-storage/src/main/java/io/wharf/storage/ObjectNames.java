package io.wharf.storage;

import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of table objects: {@code data/<table id>/[<2 hex digits>-]<start sequence>-<32 hex
 * digits>.<suffix>}. The first two digits are random, and spread the objects of a statement over
 * 256 key prefixes, since S3 limits the request rate of each prefix.
 *
 * <p>Invariant: a name carries the sequence at which its statement started, so garbage collection
 * needs no clock to tell an object's age.
 */
public final class ObjectNames {
  public static final String DATA_PREFIX = "data/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          DATA_PREFIX + "(\\d{1,19})/(?:[0-9a-f]{2}-)?(\\d{1,19})-[0-9a-f]+\\.([a-z]+)");

  /** What an object holds. Its suffix is the constant's name in lower case. */
  public enum Kind {
    PARQUET,
    INDEX,
    SPAN,
    PUFFIN,
    MAP,
    KEYS,
    IDEMPOTENCY,
    MANIFEST;

    private final String suffix = name().toLowerCase(Locale.ROOT);
  }

  /** The components of a name. */
  public record ParsedName(long tableId, long startSequence, Kind kind) {}

  private ObjectNames() {}

  /** Returns a name that no other call returns. */
  public static String create(long tableId, long startSequence, Kind kind) {
    UUID id = UUID.randomUUID();
    return formatRandom(
        tableId, startSequence, id.getMostSignificantBits(), id.getLeastSignificantBits(), kind);
  }

  /** Returns a name with 128 bits from {@code random}, for deterministic simulation. */
  public static String create(long tableId, long startSequence, Kind kind, RandomGenerator random) {
    return formatRandom(tableId, startSequence, random.nextLong(), random.nextLong(), kind);
  }

  public static String getTablePrefix(long tableId) {
    return DATA_PREFIX + tableId + "/";
  }

  /** Returns the name of a data file's key index. */
  public static String getIndexName(String dataFileName) {
    return dataFileName.substring(0, dataFileName.lastIndexOf('.') + 1) + Kind.INDEX.suffix;
  }

  /** Returns null if {@code name} is not the name of a table object. */
  public static @Nullable ParsedName parse(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    if (matcher.matches()) {
      for (Kind kind : Kind.values()) {
        if (kind.suffix.equals(matcher.group(3))) {
          long tableId = Long.parseUnsignedLong(matcher.group(1));
          long startSequence = Long.parseUnsignedLong(matcher.group(2));
          return tableId < 0 || startSequence < 0
              ? null
              : new ParsedName(tableId, startSequence, kind);
        }
      }
    }
    return null;
  }

  /**
   * Returns the name without a random prefix whose 128 unique bits are {@code high} and {@code
   * low}.
   */
  public static String format(long tableId, long startSequence, long high, long low, Kind kind) {
    return getTablePrefix(tableId) + formatFileName(startSequence, high, low, kind);
  }

  private static String formatRandom(
      long tableId, long startSequence, long high, long low, Kind kind) {
    return getTablePrefix(tableId)
        + HexFormat.of().toHexDigits((byte) low)
        + "-"
        + formatFileName(startSequence, high, low, kind);
  }

  private static String formatFileName(long startSequence, long high, long low, Kind kind) {
    HexFormat hex = HexFormat.of();
    return startSequence + "-" + hex.toHexDigits(high) + hex.toHexDigits(low) + "." + kind.suffix;
  }
}
