package io.wharf.bench.workload;

import static java.util.Collections.nCopies;

import io.wharf.bench.workload.Dataset.Corrections;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One DML statement, with its SQL and its meaning. Its effect on a row depends on no other row. */
public sealed interface Write {
  String getSql();

  /** A null element is SQL NULL. */
  List<? extends @Nullable Object> getParameters(Dataset dataset);

  /** Applies the statement to a row that it selects. Returns whether the row count includes it. */
  boolean apply(Shipment row);

  /** W1. If it {@code erases}, later inserts of the customer are skipped. */
  record DeleteCustomer(long customer, boolean erases) implements Write {
    @Override
    public String getSql() {
      return (erases ? "ERASE" : "DELETE") + " FROM shipments WHERE customer_id = ?";
    }

    @Override
    public List<Object> getParameters(Dataset dataset) {
      return List.of(dataset.getCustomerId(customer));
    }

    @Override
    public boolean apply(Shipment row) {
      boolean existed = row.exists;
      row.exists = false;
      row.isErased |= erases;
      return existed;
    }
  }

  /** W2. */
  record UpdateStatus(long id, int status) implements Write {
    @Override
    public String getSql() {
      return "UPDATE shipments SET status = ?, revision = revision + 1 WHERE shipment_id = ?";
    }

    @Override
    public List<Object> getParameters(Dataset dataset) {
      return List.of(Dataset.STATUSES.get(status), id);
    }

    @Override
    public boolean apply(Shipment row) {
      if (row.exists) {
        row.status = status;
        row.revision++;
      }
      return row.exists;
    }
  }

  /** W3. */
  record UpdateCharges(int day, int hub) implements Write {
    @Override
    public String getSql() {
      return "UPDATE shipments SET charge = charge + 1.00, revision = revision + 1 WHERE ship_date = ? AND origin_hub_id = ?";
    }

    @Override
    public List<Object> getParameters(Dataset dataset) {
      return List.of(Dataset.getDate(day), hub);
    }

    @Override
    public boolean apply(Shipment row) {
      if (row.exists) {
        row.chargeCents += 100;
        row.revision++;
      }
      return row.exists;
    }
  }

  /** W4. */
  record Merge(Corrections corrections) implements Write {
    @Override
    public String getSql() {
      return """
          MERGE INTO shipments t USING %1$s s ON t.%2$s = s.%2$s
          WHEN MATCHED AND s.action = 'D' THEN DELETE
          WHEN MATCHED THEN UPDATE SET status = s.status, charge = s.charge,
            delivered_at = s.delivered_at, revision = t.revision + 1
          WHEN NOT MATCHED AND s.action = 'I' THEN INSERT VALUES (s.shipment_id, s.customer_id,
            s.ship_date, s.created_at, s.origin_hub_id, s.destination_hub_id, s.destination_country,
            s.carrier, s.service_level, s.status, s.weight_kg, s.charge, s.promised_date,
            s.delivered_at, s.tracking_number, s.recipient_name, s.revision)
          """
          .formatted(corrections.tableName, corrections.joinColumn);
    }

    @Override
    public List<Object> getParameters(Dataset dataset) {
      return List.of();
    }

    @Override
    public boolean apply(Shipment row) {
      boolean existed = row.exists;
      return switch (row.dataset.getAction(row.id, corrections)) {
        case NONE -> false;
        case DELETE -> {
          row.exists = false;
          yield existed;
        }
        case UPDATE -> {
          if (existed) {
            row.applyCorrection();
            row.revision++;
          }
          yield existed;
        }
        case INSERT -> {
          if (!row.isErased) {
            row.applyCorrection();
          }
          yield row.exists;
        }
      };
    }
  }

  /** W5. A history may use each {@code batch} once. */
  record Ingest(Dataset dataset, long batch) implements Write {
    private static final String SQL =
        "INSERT INTO shipments VALUES "
            + String.join(
                ", ",
                nCopies(Dataset.INGEST_ROW_COUNT, "(" + String.join(", ", nCopies(17, "?")) + ")"));

    @Override
    public String getSql() {
      return SQL;
    }

    @Override
    public List<@Nullable Object> getParameters(Dataset dataset) {
      List<@Nullable Object> parameters = new ArrayList<>();
      Shipment row = new Shipment(dataset);
      for (long id = dataset.getFirstIngestedId(batch);
          id < dataset.getFirstIngestedId(batch + 1);
          id++) {
        parameters.addAll(row.reset(id).getValues());
      }
      return parameters;
    }

    @Override
    public boolean apply(Shipment row) {
      row.exists = !row.isErased;
      return row.exists;
    }
  }
}
