package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** The catalog gives no reader a file that a known defect of that reader would misread. */
class ReaderDefectsTest extends IcebergTestBase {
  private static final String LOW_TOKEN = "10000000-0000-4000-8000-000000000000";
  private static final String HIGH_TOKEN = "f0000000-0000-4000-8000-000000000000";
  private static final String TOKENS =
      "SELECT '%s'::uuid AS token UNION ALL SELECT '%s'::uuid".formatted(LOW_TOKEN, HIGH_TOKEN);

  @Test
  void javaReaderFindsUuidsOfBothSigns() throws Exception {
    warehouse.execute("CREATE TABLE tokens AS " + TOKENS);
    Table table = warehouse.loadTable("tokens");

    for (String token : List.of(LOW_TOKEN, HIGH_TOKEN)) {
      warehouse.assertSameRows(
          table,
          table.schema(),
          Expressions.equal("token", UUID.fromString(token)),
          "tokens WHERE token = '%s'".formatted(token));
    }
  }

  @Test
  void javaReaderFindsNanAboveTheMaximum() throws Exception {
    warehouse.execute("CREATE TABLE ratios AS SELECT unnest('{1, NaN}'::float8[]) AS ratio");
    Table table = warehouse.loadTable("ratios");

    warehouse.assertSameRows(
        table, table.schema(), Expressions.greaterThan("ratio", 5.0), "ratios WHERE ratio > 5");
  }

  @Test
  void javaReaderFindsFileOfOnlyNan() throws Exception {
    warehouse.execute("CREATE TABLE undefined AS SELECT 'NaN'::float8 AS ratio");
    Table table = warehouse.loadTable("undefined");

    warehouse.assertSameRows(
        table, table.schema(), Expressions.greaterThan("ratio", 5.0), "undefined WHERE ratio > 5");
  }

  @Test
  void refusesUuidBoundsOfOtherWriterExceptForPyIceberg() throws Exception {
    Path file = directory.resolve("a.parquet");
    Warehouse.executeInDuckDb("COPY (%s) TO '%s'".formatted(TOKENS, file));
    warehouse.execute(
        "CREATE TABLE adopted (token uuid) WITH (auto_compaction = false)",
        "ALTER TABLE adopted ADD FILES '%s'".formatted(file));

    assertThat(getLoadStatus("adopted", "Apache-HttpClient")).isEqualTo(400);
    assertThat(getLoadStatus("adopted", "PyIceberg/0.11.1")).isEqualTo(200);
    warehouse.execute("OPTIMIZE adopted");
    assertThat(getLoadStatus("adopted", "Apache-HttpClient")).isEqualTo(200);
  }

  @Test
  void refusesPyIcebergOnlyForDoubleDefaultThatItWouldRound() throws Exception {
    warehouse.execute(
        "CREATE TABLE rates AS SELECT 1 AS id",
        "ALTER TABLE rates ADD half float8 DEFAULT 0.5, ADD single real DEFAULT 0.1");
    assertThat(getLoadStatus("rates", "PyIceberg/0.11.1")).isEqualTo(200);

    warehouse.execute("ALTER TABLE rates ADD rate float8 DEFAULT 0.1");
    assertThat(getLoadStatus("rates", "PyIceberg/0.11.1")).isEqualTo(400);
    assertThat(getLoadStatus("rates", "Apache-HttpClient")).isEqualTo(200);
    warehouse.execute("UPDATE rates SET rate = rate");
    assertThat(getLoadStatus("rates", "PyIceberg/0.11.1")).isEqualTo(200);
  }

  @Test
  void refusesPyIcebergWhileFileHasNullCollectionOfRows() throws Exception {
    warehouse.execute(
        "CREATE TABLE parcels (id int, tags text[]) WITH (auto_compaction = false)",
        "INSERT INTO parcels VALUES (1, NULL)",
        "ALTER TABLE parcels ADD items row(sku text)[], ADD labels map(text, row(sku text))",
        "INSERT INTO parcels VALUES (2, NULL, '[]', '{}')");
    assertThat(getLoadStatus("parcels", "PyIceberg/0.11.1")).isEqualTo(200);

    for (String values : List.of("NULL, '{}'", "'[]', NULL")) {
      warehouse.execute("INSERT INTO parcels VALUES (3, NULL, %s)".formatted(values));
      assertThat(getLoadStatus("parcels", "PyIceberg/0.11.1")).isEqualTo(400);
      assertThat(getLoadStatus("parcels", "PyIceberg/0.11.1", "empty")).isEqualTo(200);
      assertThat(getLoadStatus("parcels", "Apache-HttpClient")).isEqualTo(200);
      warehouse.execute(
          "UPDATE parcels SET items = coalesce(items, '[]'), labels = coalesce(labels, '{}')");
      assertThat(getLoadStatus("parcels", "PyIceberg/0.11.1")).isEqualTo(200);
    }
  }

  @Test
  void refusesPyIcebergCollectionsOfRowsWithoutNullCounts() throws Exception {
    Path file = directory.resolve("crates.parquet");
    Warehouse.executeInDuckDb(
        "COPY (SELECT [{'sku': 'a'}] AS items UNION ALL SELECT NULL) TO '%s'".formatted(file));
    warehouse.execute(
        "CREATE TABLE crates (items row(sku text)[]) WITH (auto_compaction = false)",
        "ALTER TABLE crates ADD FILES '%s'".formatted(file),
        "CREATE TABLE pallets (cargo row(items row(sku text)[]))",
        "INSERT INTO pallets VALUES ('{\"items\": null}')");

    assertThat(getLoadStatus("pallets", "PyIceberg/0.11.1")).isEqualTo(400);
    assertThat(getLoadStatus("crates", "PyIceberg/0.11.1")).isEqualTo(400);
    warehouse.execute("UPDATE crates SET items = coalesce(items, '[]')");
    assertThat(getLoadStatus("crates", "PyIceberg/0.11.1")).isEqualTo(200);
  }

  private static int getLoadStatus(String tableName, String userAgent) throws Exception {
    return getLoadStatus(tableName, userAgent, "refuse");
  }

  private static int getLoadStatus(String tableName, String userAgent, String nullCollections)
      throws Exception {
    URI uri = URI.create(warehouse.getCatalogUri() + "/v1/namespaces/public/tables/" + tableName);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(uri)
                  .header("User-Agent", userAgent)
                  .header("Wharf-Null-Collections", nullCollections)
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
