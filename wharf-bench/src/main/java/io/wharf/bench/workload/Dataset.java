package io.wharf.bench.workload;

import java.time.LocalDate;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The generated tables. Every value is a pure function of the seed and a row id, so the Parquet
 * files and the oracle agree without sharing any state.
 *
 * <p>Shipment ids 1 to {@code rowCount} are loaded. The correction of id {@code n} may insert id
 * {@code rowCount + n} on the same day. Ingested rows follow {@code 2 * rowCount}, on the last day.
 *
 * @param correctionFraction the expected size of a MERGE's source, as a fraction of {@code
 *     rowCount}
 * @param hasSparseCustomerIds see {@link #getCustomerId}
 */
public record Dataset(
    long seed,
    long rowCount,
    int fileCount,
    double correctionFraction,
    boolean hasSparseCustomerIds) {
  public static final double DEFAULT_CORRECTION_FRACTION = 0.01;
  public static final int DAY_COUNT = 365;
  public static final int LAST_DAY = DAY_COUNT - 1;
  public static final int MAX_WEIGHT_GRAMS = 50_000;
  public static final int INGEST_ROW_COUNT = 1000;
  public static final int DELIVERED = 0;
  public static final List<String> STATUSES =
      List.of(
          "DELIVERED",
          "CREATED",
          "PICKED_UP",
          "IN_TRANSIT",
          "AT_HUB",
          "OUT_FOR_DELIVERY",
          "RETURNED",
          "LOST");
  public static final List<String> SERVICE_LEVELS =
      List.of("SAME_DAY", "OVERNIGHT", "EXPRESS", "STANDARD", "ECONOMY");
  public static final int HUB_COUNT = 500;
  public static final int COUNTRY_COUNT = 60;
  public static final int CARRIER_COUNT = 40;
  public static final int REGION_COUNT = 12;
  public static final int SEGMENT_COUNT = 6;
  static final int SECONDS_PER_DAY = 86_400;
  static final LocalDate FIRST_DATE = LocalDate.of(2026, 1, 1);
  static final ZipfTable HUBS = new ZipfTable(HUB_COUNT);
  static final ZipfTable COUNTRIES = new ZipfTable(COUNTRY_COUNT);
  static final ZipfTable CARRIERS = new ZipfTable(CARRIER_COUNT);
  private static final int[] DAYS_OF_MONTH =
      IntStream.range(0, 2 * DAY_COUNT).map(day -> getDate(day).getDayOfMonth()).toArray();
  private static final long MAX_SPARSE_CUSTOMER_ID = 10_000_000_000L;
  private static final int RECENT_DAY_COUNT = 30;
  private static final long SHUFFLE_PRIME = 2_147_483_647;

  /** The source rows of a MERGE, and the column that joins them to the target. */
  public enum Corrections {
    RECENT("corrections", "shipment_id"),
    SCATTERED("scattered_corrections", "tracking_number");

    public final String tableName;
    final String joinColumn;

    Corrections(String tableName, String joinColumn) {
      this.tableName = tableName;
      this.joinColumn = joinColumn;
    }
  }

  /** What a MERGE does to one shipment id. */
  public enum Action {
    NONE,
    UPDATE,
    INSERT,
    DELETE
  }

  public Dataset {
    if (fileCount < 1 || rowCount < Math.max(fileCount, 1000)) {
      throw new IllegalArgumentException(
          "need at least 1 file, 1000 rows and one row per file, got %d rows and %d files"
              .formatted(rowCount, fileCount));
    }
  }

  public static Dataset ofDefaultCorrections(long seed, long rowCount, int fileCount) {
    return new Dataset(seed, rowCount, fileCount, DEFAULT_CORRECTION_FRACTION, false);
  }

  public static LocalDate getDate(int day) {
    return FIRST_DATE.plusDays(day);
  }

  public static int getDayOfMonth(int day) {
    return DAYS_OF_MONTH[day];
  }

  public static String formatCountry(long country) {
    return "C" + padWithZeros(country, 2);
  }

  public static String formatCarrier(long carrier) {
    return "CARRIER_" + padWithZeros(carrier, 2);
  }

  public static int getRegion(long hub) {
    return (int) (hub % REGION_COUNT);
  }

  static String padWithZeros(long value, int width) {
    String digits = Long.toString(value);
    return "0".repeat(width - digits.length()) + digits;
  }

  public long getCustomerCount() {
    return rowCount / 200;
  }

  /** Returns the first loaded id of {@code day}; {@code DAY_COUNT} gives the end of the ids. */
  public long getFirstId(int day) {
    return Math.ceilDiv(day * rowCount, DAY_COUNT) + 1;
  }

  public long getFirstIngestedId(long batch) {
    return 2 * rowCount + 1 + batch * INGEST_ROW_COUNT;
  }

  /** Visits the ids of {@code day} that are loaded or that {@code corrections} inserts. */
  public void forEachId(int day, Corrections corrections, LongConsumer consumer) {
    long endId = getFirstId(day + 1);
    for (long id = getFirstId(day); id < endId; id++) {
      consumer.accept(id);
      if (drawAction(id, corrections) == Action.INSERT) {
        consumer.accept(rowCount + id);
      }
    }
  }

  public Action getAction(long id, Corrections corrections) {
    if (id > 2 * rowCount) {
      return Action.NONE;
    }
    Action action = drawAction(getLoadedId(id), corrections);
    return (action == Action.INSERT) == (id > rowCount) ? action : Action.NONE;
  }

  public int getDay(long id) {
    return id > 2 * rowCount ? LAST_DAY : (int) ((getLoadedId(id) - 1) * DAY_COUNT / rowCount);
  }

  /**
   * Returns a shuffled customer number from 1: Zipf(0.8), by the inverse of the asymptotic harmonic
   * sum.
   */
  public long getCustomer(long id) {
    long customerCount = getCustomerCount();
    double root =
        drawUniform(id, 1) * (Math.pow((double) customerCount + 0.5, 0.2) - 0.8875) + 0.8875;
    double square = root * root;
    return shuffle(Math.max(1, (long) (square * square * root + 0.5)), customerCount);
  }

  /**
   * Returns the {@code customer_id} of a customer number. Sparse ids are spread over 1 to 10
   * billion, one at random in each of equal ranges, so ids and numbers have the same order.
   */
  public long getCustomerId(long customer) {
    if (!hasSparseCustomerIds) {
      return customer;
    }
    long rangeSize = MAX_SPARSE_CUSTOMER_ID / getCustomerCount();
    return customer * rangeSize - Math.unsignedMultiplyHigh(hash(customer, 31), rangeSize);
  }

  /** A permutation of 1 to {@code count}. */
  static long shuffle(long rank, long count) {
    return Math.multiplyExact(rank, SHUFFLE_PRIME) % count + 1;
  }

  public int getSegment(long customer) {
    return drawInteger(customer, 14, SEGMENT_COUNT);
  }

  public int getOriginHub(long id) {
    return HUBS.getRank(hash(id, 2));
  }

  public int getDestinationHub(long id) {
    return HUBS.getRank(hash(id, 3));
  }

  public int getCountry(long id) {
    return COUNTRIES.getRank(hash(id, 4));
  }

  public int getCarrier(long id) {
    return CARRIERS.getRank(hash(id, 5));
  }

  public int getServiceLevel(long id) {
    return drawInteger(id, 6, SERVICE_LEVELS.size());
  }

  public int getWeightGrams(long id) {
    return drawInteger(id, 9, MAX_WEIGHT_GRAMS) + 1;
  }

  public int getPromisedDay(long id) {
    return getDay(id) + 1 + 2 * getServiceLevel(id);
  }

  /** Returns seconds since the start of the first day. */
  long getCreatedSecond(long id) {
    long totalSeconds = (long) DAY_COUNT * SECONDS_PER_DAY;
    return id > 2 * rowCount ? totalSeconds - 1 : (getLoadedId(id) - 1) * totalSeconds / rowCount;
  }

  /** A permutation of the 53-bit integers, so tracking numbers are unique and have 16 digits. */
  long getTrackingNumber(long id) {
    long mask = (1L << 53) - 1;
    long bits = ((id + seed) * 0xbf58476d1ce4e5b9L) & mask;
    return ((bits ^ (bits >>> 27)) * 0x94d049bb133111ebL) & mask;
  }

  int drawInteger(long id, int salt, int bound) {
    return (int) Math.unsignedMultiplyHigh(hash(id, salt), bound);
  }

  private long getLoadedId(long id) {
    return id > rowCount ? id - rowCount : id;
  }

  private Action drawAction(long loadedId, Corrections corrections) {
    double probability = 0.01;
    if (corrections == Corrections.RECENT) {
      boolean isRecent = (loadedId - 1) * DAY_COUNT >= (DAY_COUNT - RECENT_DAY_COUNT) * rowCount;
      probability = isRecent ? 0.002 + 0.008 * DAY_COUNT / RECENT_DAY_COUNT : 0.002;
    }
    if (drawUniform(loadedId, 15)
        >= probability * (correctionFraction / DEFAULT_CORRECTION_FRACTION)) {
      return Action.NONE;
    }
    int percentile = drawInteger(loadedId, 16, 100);
    return percentile < 90 ? Action.UPDATE : percentile < 97 ? Action.INSERT : Action.DELETE;
  }

  private double drawUniform(long id, int salt) {
    return (double) (hash(id, salt) >>> 11) * 0x1p-53;
  }

  /** The SplitMix64 output function. */
  private long hash(long id, int salt) {
    long bits = (id * 32 + salt) * 0x9e3779b97f4a7c15L + seed * 0xd1342543de82ef95L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
