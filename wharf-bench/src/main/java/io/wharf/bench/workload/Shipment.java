package io.wharf.bench.workload;

import static io.wharf.bench.workload.Dataset.SECONDS_PER_DAY;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor on one version of one row. It holds the day, the customer and what writes can
 * change; the other columns are functions of the id in {@link Dataset}.
 */
public final class Shipment {
  private static final long NOT_DELIVERED = -1;
  private static final String[] SYLLABLES = {
    "Ra", "len", "mi", "nor", "sa", "ti", "van", "do", "ke", "lu"
  };

  public final Dataset dataset;
  public long id;
  public int day;
  public long customer;
  public boolean exists;
  public boolean isErased;
  public int status;
  public long chargeCents;
  private long deliveredSecond;
  int revision;

  public Shipment(Dataset dataset) {
    this.dataset = dataset;
  }

  /** Moves to row {@code id} as it is after the load. */
  public Shipment reset(long id) {
    if (this.id != id) {
      this.id = id;
      day = dataset.getDay(id);
      customer = dataset.getCustomer(id);
    }
    exists = id <= dataset.rowCount();
    isErased = false;
    int serviceLevel = dataset.getServiceLevel(id);
    boolean isDelivered = dataset.drawInteger(id, 7, 100) < 85;
    status = isDelivered ? Dataset.DELIVERED : 1 + dataset.drawInteger(id, 8, 7);
    chargeCents =
        500L
            + dataset.getWeightGrams(id) * (5L - serviceLevel) / 10
            + dataset.drawInteger(id, 10, 1000);
    deliveredSecond =
        isDelivered
            ? dataset.getCreatedSecond(id)
                + dataset.drawInteger(id, 11, (2 + 2 * serviceLevel) * SECONDS_PER_DAY)
            : NOT_DELIVERED;
    revision = 0;
    return this;
  }

  /** Takes the values of this row's correction, and keeps the revision. */
  void applyCorrection() {
    int currentRevision = revision;
    reset(id);
    exists = true;
    revision = currentRevision;
    status = Dataset.DELIVERED;
    chargeCents += 50;
    if (deliveredSecond == NOT_DELIVERED) {
      deliveredSecond = dataset.getCreatedSecond(id) + 3L * SECONDS_PER_DAY;
    }
  }

  public boolean isOnTime() {
    return deliveredSecond != NOT_DELIVERED
        && deliveredSecond / SECONDS_PER_DAY <= dataset.getPromisedDay(id);
  }

  /** Returns the columns in table order; {@code delivered_at} is null unless delivered. */
  public List<@Nullable Object> getValues() {
    return Arrays.<@Nullable Object>asList(
        id,
        dataset.getCustomerId(customer),
        Dataset.getDate(day),
        toTimestamp(dataset.getCreatedSecond(id)),
        dataset.getOriginHub(id),
        dataset.getDestinationHub(id),
        Dataset.formatCountry(dataset.getCountry(id)),
        Dataset.formatCarrier(dataset.getCarrier(id)),
        Dataset.SERVICE_LEVELS.get(dataset.getServiceLevel(id)),
        Dataset.STATUSES.get(status),
        BigDecimal.valueOf(dataset.getWeightGrams(id), 3),
        BigDecimal.valueOf(chargeCents, 2),
        Dataset.getDate(dataset.getPromisedDay(id)),
        deliveredSecond == NOT_DELIVERED ? null : toTimestamp(deliveredSecond),
        "SV" + Dataset.padWithZeros(dataset.getTrackingNumber(id), 16),
        formatRecipient(getRecipient()),
        revision);
  }

  /** Returns the SQL expressions whose values {@link #getChecksumTerms} computes. */
  public static List<String> getChecksumExpressions() {
    return List.of(
        "shipment_id % 1000003",
        "customer_id",
        encodeTimestampInSql("created_at"),
        "origin_hub_id",
        "destination_hub_id",
        "CAST(substr(destination_country, 2) AS BIGINT)",
        "CAST(substr(carrier, 9) AS BIGINT)",
        encodeEnumInSql("service_level", Dataset.SERVICE_LEVELS),
        encodeEnumInSql("status", Dataset.STATUSES),
        "weight_kg * 1000",
        "charge * 100",
        "extract(day FROM promised_date)",
        "coalesce(" + encodeTimestampInSql("delivered_at") + ", 0)",
        "CAST(substr(tracking_number, 3) AS BIGINT) % 1000003",
        "CAST(substr(recipient_name, 1, 6) AS BIGINT)",
        "revision");
  }

  public long[] getChecksumTerms() {
    return new long[] {
      id % 1_000_003,
      dataset.getCustomerId(customer),
      encodeTimestamp(dataset.getCreatedSecond(id)),
      dataset.getOriginHub(id),
      dataset.getDestinationHub(id),
      dataset.getCountry(id),
      dataset.getCarrier(id),
      dataset.getServiceLevel(id),
      status,
      dataset.getWeightGrams(id),
      chargeCents,
      Dataset.getDayOfMonth(dataset.getPromisedDay(id)),
      deliveredSecond == NOT_DELIVERED ? 0 : encodeTimestamp(deliveredSecond),
      dataset.getTrackingNumber(id) % 1_000_003,
      getRecipient(),
      revision
    };
  }

  private int getRecipient() {
    return dataset.drawInteger(id, 12, 1_000_000);
  }

  private static String formatRecipient(int recipient) {
    return Dataset.padWithZeros(recipient, 6)
        + " "
        + SYLLABLES[recipient / 100 % 10]
        + SYLLABLES[recipient / 10 % 10]
        + SYLLABLES[recipient % 10];
  }

  private static LocalDateTime toTimestamp(long second) {
    return Dataset.FIRST_DATE.atStartOfDay().plusSeconds(second);
  }

  private static long encodeTimestamp(long second) {
    return (long) Dataset.getDayOfMonth((int) (second / SECONDS_PER_DAY)) * SECONDS_PER_DAY
        + second % SECONDS_PER_DAY;
  }

  private static String encodeTimestampInSql(String column) {
    return "extract(day FROM %1$s) * 86400 + extract(hour FROM %1$s) * 3600 + extract(minute FROM %1$s) * 60 + extract(second FROM %1$s)"
        .formatted(column);
  }

  private static String encodeEnumInSql(String column, List<String> values) {
    StringBuilder sql = new StringBuilder("CASE " + column);
    for (int index = 0; index < values.size(); index++) {
      sql.append(" WHEN '%s' THEN %d".formatted(values.get(index), index));
    }
    return sql.append(" ELSE -1 END").toString();
  }
}
