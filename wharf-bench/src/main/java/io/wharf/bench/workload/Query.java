package io.wharf.bench.workload;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/**
 * One execution of a read.
 *
 * @param day the last day of the window, counted from 0
 * @param argument the country, carrier, customer, shipment id, hub or weight in grams; else 0
 */
public record Query(Kind kind, int day, long argument) {
  /** Checksum terms are weighted by id modulo this, which detects values swapped between rows. */
  public static final int CHECKSUM_MODULUS = 97;

  private static final String CHECKSUM_SQL =
      Shipment.getChecksumExpressions().stream()
          .map(
              term ->
                  "sum(CAST(%s AS BIGINT) * (shipment_id %% %d + 1))"
                      .formatted(term, CHECKSUM_MODULUS))
          .collect(
              joining(
                  ", ",
                  "SELECT ship_date, count(*), ",
                  " FROM shipments WHERE ship_date = ? GROUP BY 1"));

  /** The dashboard queries, the analyst queries, and the two that verify the final table. */
  public enum Kind {
    D1(20),
    D2(20),
    D3(15),
    D4(15),
    D5(15),
    D6(10),
    D7(5),
    A1(0),
    A2(0),
    CHECKSUM(0),
    ROW_COUNT(0);

    public static final List<Kind> MEASURED = List.of(D1, D2, D3, D4, D5, D6, D7, A1, A2);
    final int dashboardPercent;

    Kind(int dashboardPercent) {
      this.dashboardPercent = dashboardPercent;
    }

    public boolean isDashboard() {
      return dashboardPercent > 0;
    }

    public boolean isOrdered() {
      return this == D2 || this == D4 || this == D6;
    }
  }

  public String getSql() {
    return switch (kind) {
      case D1 ->
          "SELECT status, count(*), sum(charge) FROM shipments WHERE ship_date BETWEEN ? AND ? GROUP BY status";
      case D2 ->
          "SELECT ship_date, carrier, count(*), sum(charge), avg(weight_kg) FROM shipments WHERE ship_date BETWEEN ? AND ? AND destination_country = ? GROUP BY 1, 2 ORDER BY 1, 2";
      case D3 ->
          "SELECT h.region, count(*), sum(CASE WHEN CAST(s.delivered_at AS DATE) <= s.promised_date THEN 1 ELSE 0 END) FROM shipments s JOIN hubs h ON s.destination_hub_id = h.hub_id WHERE s.ship_date BETWEEN ? AND ? AND s.carrier = ? AND s.status = 'DELIVERED' GROUP BY 1";
      case D4 ->
          "SELECT shipment_id, ship_date, status, charge FROM shipments WHERE customer_id = ? AND ship_date BETWEEN ? AND ? ORDER BY ship_date DESC, shipment_id LIMIT 100";
      case D5 -> "SELECT * FROM shipments WHERE shipment_id = ?";
      case D6 ->
          "SELECT customer_id, sum(charge) AS revenue FROM shipments WHERE ship_date BETWEEN ? AND ? AND origin_hub_id = ? GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20";
      case D7 ->
          "SELECT service_level, count(DISTINCT customer_id), max(weight_kg) FROM shipments WHERE ship_date BETWEEN ? AND ? AND weight_kg > ? GROUP BY 1";
      case A1 ->
          "SELECT date_trunc('month', ship_date), carrier, count(*), sum(charge) FROM shipments WHERE weight_kg > ? GROUP BY 1, 2";
      case A2 ->
          "SELECT c.segment, s.destination_country, count(*), sum(s.charge) FROM shipments s JOIN customers c USING (customer_id) WHERE s.ship_date >= ? GROUP BY 1, 2";
      case CHECKSUM -> CHECKSUM_SQL;
      case ROW_COUNT -> "SELECT count(*) FROM shipments";
    };
  }

  public List<Object> getParameters(Dataset dataset) {
    LocalDate first = Dataset.getDate(getFirstDay());
    LocalDate last = Dataset.getDate(day);
    return switch (kind) {
      case D1 -> List.of(first, last);
      case D2 -> List.of(first, last, Dataset.formatCountry(argument));
      case D3 -> List.of(first, last, Dataset.formatCarrier(argument));
      case D4 -> List.of(dataset.getCustomerId(argument), first, last);
      case D5 -> List.of(argument);
      case D6 -> List.of(first, last, (int) argument);
      case D7 -> List.of(first, last, BigDecimal.valueOf(argument, 3));
      case A1 -> List.of(BigDecimal.valueOf(argument, 3));
      case A2, CHECKSUM -> List.of(first);
      case ROW_COUNT -> List.of();
    };
  }

  /** Returns the first day that the query reads, which may precede the data. */
  public int getFirstDay() {
    return switch (kind) {
      case D1, D6 -> day - 6;
      case D2, D3 -> day - 29;
      case D4 -> day - 89;
      case D5, CHECKSUM -> day;
      case D7 -> day - 13;
      case A2 -> day - 179;
      case A1, ROW_COUNT -> 0;
    };
  }

  public int getLastDay() {
    return kind == Kind.A1 || kind == Kind.A2 || kind == Kind.ROW_COUNT ? Dataset.LAST_DAY : day;
  }

  /** Evaluates the predicates other than the date window, on columns that no write changes. */
  public boolean matches(Dataset dataset, long id) {
    return switch (kind) {
      case D1, A2, CHECKSUM, ROW_COUNT -> true;
      case D2 -> dataset.getCountry(id) == argument;
      case D3 -> dataset.getCarrier(id) == argument;
      case D4 -> dataset.getCustomer(id) == argument;
      case D5 -> id == argument;
      case D6 -> dataset.getOriginHub(id) == argument;
      case D7, A1 -> dataset.getWeightGrams(id) > argument;
    };
  }
}
