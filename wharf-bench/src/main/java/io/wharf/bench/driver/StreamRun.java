package io.wharf.bench.driver;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;

/** Fetches a large result through a portal, and summarizes it regardless of its order. */
public final class StreamRun {
  private static final int FETCH_ROW_COUNT = 20_000;

  /**
   * What one pass received.
   *
   * @param distinctIdCount equals {@code rowCount} unless a row was sent twice
   * @param checksum the sum of a hash of each row
   */
  public record Pass(
      long rowCount, long distinctIdCount, long checksum, double firstRowSeconds, double seconds) {}

  private StreamRun() {}

  /** Reads the shipments with ids up to {@code maxId}, and runs {@code action} at a quarter. */
  public static Pass readShipments(Connection connection, int maxId, Runnable action)
      throws SQLException {
    BitSet ids = new BitSet(maxId + 1);
    long rowCount = 0;
    long checksum = 0;
    long startNanos = System.nanoTime();
    long firstRowNanos = startNanos;
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows =
          statement.executeQuery(
              "SELECT shipment_id, customer_id, ship_date, status FROM shipments WHERE shipment_id <= "
                  + maxId);
      while (rows.next()) {
        firstRowNanos = ++rowCount == 1 ? System.nanoTime() : firstRowNanos;
        int id = rows.getInt(1);
        ids.set(id);
        checksum +=
            (2L * id + 1)
                * (31 * rows.getLong(2) + (rows.getString(3) + rows.getString(4)).hashCode());
        if (rowCount == maxId / 4) {
          action.run();
        }
      }
    } finally {
      connection.setAutoCommit(true);
    }
    return new Pass(
        rowCount,
        ids.cardinality(),
        checksum,
        (double) (firstRowNanos - startNanos) / 1e9,
        (double) (System.nanoTime() - startNanos) / 1e9);
  }
}
