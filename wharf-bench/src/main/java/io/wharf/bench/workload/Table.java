package io.wharf.bench.workload;

import java.util.Locale;

/** The workload's tables. The files of each are in a directory of the table's name. */
public enum Table {
  SHIPMENTS,
  HUBS,
  CUSTOMERS,
  CORRECTIONS,
  SCATTERED_CORRECTIONS;

  private static final String SHIPMENT_COLUMNS =
      """
      shipment_id BIGINT NOT NULL, customer_id BIGINT NOT NULL, ship_date DATE NOT NULL,
      created_at TIMESTAMP NOT NULL, origin_hub_id INTEGER NOT NULL,
      destination_hub_id INTEGER NOT NULL, destination_country VARCHAR NOT NULL,
      carrier VARCHAR NOT NULL, service_level VARCHAR NOT NULL, status VARCHAR NOT NULL,
      weight_kg DECIMAL(9,3) NOT NULL, charge DECIMAL(12,2) NOT NULL, promised_date DATE NOT NULL,
      delivered_at TIMESTAMP, tracking_number VARCHAR NOT NULL, recipient_name VARCHAR NOT NULL,
      revision INTEGER NOT NULL
      """;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getColumnDefinitions() {
    return switch (this) {
      case SHIPMENTS -> SHIPMENT_COLUMNS;
      case HUBS -> "hub_id INTEGER NOT NULL, name VARCHAR NOT NULL, region VARCHAR NOT NULL";
      case CUSTOMERS ->
          "customer_id BIGINT NOT NULL, name VARCHAR NOT NULL, segment VARCHAR NOT NULL";
      case CORRECTIONS, SCATTERED_CORRECTIONS -> SHIPMENT_COLUMNS + ", action VARCHAR NOT NULL";
    };
  }
}
