package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.access.SecretFiles;
import io.wharf.storage.parquet.BusyFooterDecoders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** read_parquet, read_csv, location grants and COPY TO a directory. */
class FileFunctionTest extends ExternalFileTestBase {
  private static final String ROWS = "1 Oslo 10.50 2026-01-31, 2 Bad Ems 7.00 2026-02-28";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,hub_name,charge,day\n1,Oslo,10.50,2026-01-31\n2,Bad Ems,7,2026-02-28\n",
        "\uFEFFID;Hub Name;Charge;Day;\r\n1;Oslo;10.50;31/01/2026;\r\n\r\n2;\"Bad Ems\";7;28/02/2026;\r\n",
        "Charges of 2026\n\nday\tid\thub-name\tcharge\n2026-01-31\t1\tOslo\t10.5\n2026-02-28\t2\tBad Ems\t7.00"
      })
  void infersColumnsOfCsvAsUsersSaveIt(String content) throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);

    assertThat(
            String.join(
                ", ",
                client.queryRows(
                    resolve(
                        "SELECT id + 0, hub_name, charge, day + 0 FROM read_csv('$/a.csv') ORDER BY 1"))))
        .isEqualTo(ROWS);
  }

  /** Without the timeout, binding would sample the file 500 times, and then report the table. */
  @Test
  void timeoutEndsTheSamplingOfFiles() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,name\n" + "1,Oslo\n".repeat(200_000));
    String branches = "SELECT id FROM read_csv('$/a.csv') UNION ALL ".repeat(500);

    assertThatThrownBy(
            () ->
                client.execute(
                    "SET LOCAL statement_timeout = '100ms'; "
                        + resolve(branches)
                        + "SELECT id FROM absent"))
        .hasMessageContaining("statement timeout");
  }

  @Test
  void timeoutEndsTheWaitForTheMemoryOfAFooter() throws IOException {
    int footerLength = 1 << 20;
    ByteBuffer file = ByteBuffer.allocate(footerLength + 12).order(ByteOrder.LITTLE_ENDIAN);
    file.position(footerLength + 4).putInt(footerLength).put("PAR1".getBytes(US_ASCII));
    Files.write(directory.resolve("a.parquet"), file.array());
    String sql =
        resolve("SET LOCAL statement_timeout = '500ms'; SELECT * FROM read_parquet('$/a.parquet')");

    String sqlState =
        BusyFooterDecoders.callWithAllPermits(
            () ->
                CompletableFuture.supplyAsync(
                        () -> client.tryExecute(sql), Thread::startVirtualThread)
                    .completeOnTimeout("no outcome", 1, TimeUnit.MINUTES)
                    .join());

    assertThat(sqlState).isEqualTo("57014");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'1,a\n2,b\n' | header => false",
        "'a,b;c\n1,2;3\n' | option delimiter",
        "'name\nSmith, J\nDoe, A\n' | option delimiter",
        "'a,b\n1,01/02/2026\n' | date_order",
        "'a,A\n1,2\n' | more than once",
        "'a,b\n1,2\n3\n4,5\n' | line 3",
        "'' | empty"
      })
  void namesTheCauseOfAmbiguousCsv(String content, String expectedMessage) throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);

    assertThatThrownBy(() -> client.query(resolve("SELECT * FROM read_csv('$/a.csv')")))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 007",
    "7, 7.5",
    "1.25, 1.255",
    "2026-01-01, 2026-01-01 10:00",
    "2026-01-01 10:00, 2026-01-01 10:00+02"
  })
  void refusesValueThatAnInferredTypeWouldChange(String sampled, String later) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "k,v\nx," + sampled);
    Files.writeString(directory.resolve("b.csv"), "k,v\nx," + later);

    assertThatThrownBy(() -> client.query(resolve("SELECT * FROM read_csv('$/')")))
        .hasMessageContaining("b.csv, line 2")
        .hasMessageContaining("list the columns");
    assertThat(client.queryRows(resolve("SELECT v FROM read_csv('$/') AS s (v text, k text)")))
        .containsExactlyInAnyOrder(sampled, later);
  }

  @Test
  void mergesParquetFilesUnderKeysAndErasures() throws IOException {
    writeFile(
        "in/day=2026-01-01/a.parquet",
        "SELECT range::bigint AS ID, range % 10 AS customer, 1 AS v FROM range(30000)");
    writeFile(
        "in/day=2026-01-02/a.parquet", "SELECT 30000::bigint AS id, 1::bigint AS customer, 2 AS v");
    client.execute(
        "CREATE TABLE t (id bigint, customer bigint, v int, day date) WITH (unique_key = 'id', erase_key = 'customer')",
        "INSERT INTO t VALUES (1, 1, 0, NULL)",
        "ERASE FROM t WHERE customer = 3");
    String merge =
        resolve(
            "SET LOCAL wharf.idempotency_key = '$'; MERGE INTO t USING read_parquet('$/in/') s ON t.id = s.id"
                + " WHEN MATCHED THEN UPDATE SET v = t.v + s.v, day = s.day WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.customer, s.v, s.day)");

    client.execute(merge, merge);
    assertThat(client.query("SELECT count(*), sum(v), max(day) FROM t"))
        .isEqualTo("27001 27002 2026-01-02");
    assertThat(client.tryExecute(formatAddFiles("in/day=2026-01-02/a.parquet"))).isEqualTo("55000");
    assertThat(
            client.query(
                resolve(
                    "SELECT count(*), max(b.v) FROM read_parquet('$/in/') a JOIN read_parquet('$/in/*02/*') b USING (customer)"
                        + " WHERE a.v < (SELECT count(*) FROM read_parquet('$/in/'))")))
        .isEqualTo("3001 2");

    writeFile(
        "in/day=2026-01-03/a.parquet",
        "SELECT 30001::bigint AS id, 1::bigint AS customer, 2.5::double AS v");
    assertThat(client.tryExecute(resolve("SELECT sum(v) FROM read_parquet('$/in/')")))
        .isEqualTo("42804");
    assertThat(client.query(resolve("SELECT sum(v) FROM read_parquet('$/in/') s (v float8)")))
        .isEqualTo("30004.5");
    assertThat(client.tryExecute(resolve("CREATE VIEW v AS SELECT * FROM read_parquet('$/in/')")))
        .isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv"})
  void exportsPartitionsThatReadBackEqually(String format) throws IOException {
    client.execute(
        "CREATE TABLE t AS SELECT n::bigint AS id, (ARRAY['a/../b', '', NULL, '.x=%', '__HIVE_DEFAULT_PARTITION__'])[n % 5 + 1] AS hub,"
            + " DATE '2026-01-01' + n % 3 AS day FROM generate_series(1, 200000) n");
    String copy =
        resolve(
            "COPY t TO '$/out/' (FORMAT %s, PARTITION_BY (day, hub))"
                .formatted(format.equals("csv") ? "csv, HEADER" : format));
    String rows =
        resolve(
            "SELECT id, hub, day FROM read_%s('$/out/')".formatted(format)
                + (format.equals("csv") ? " s (id bigint, hub text, day date)" : ""));

    assertThat(client.execute(copy)).isEqualTo(200_000);
    assertThat(client.tryExecute(copy)).isEqualTo("58P02");
    assertThat(
            client.query(
                "SELECT count(*) FROM ((%1$s EXCEPT ALL TABLE t) UNION ALL (TABLE t EXCEPT ALL %1$s)) d"
                    .formatted(rows)))
        .isEqualTo("0");
    assertThat(directory.resolve("out").toFile().list())
        .containsExactlyInAnyOrder(
            "_SUCCESS", "day=2026-01-01", "day=2026-01-02", "day=2026-01-03");
  }

  @Test
  void failedExportLeavesNoFile() throws IOException {
    client.execute(
        "CREATE TABLE t AS SELECT n AS id, CASE WHEN n > 9 THEN repeat('x', 300) ELSE n::text END AS hub FROM generate_series(1, 100000) n");

    assertThat(
            client.tryExecute(
                resolve("COPY (SELECT 1 / (id - 99999) FROM t) TO '$/out/' (FORMAT csv)")))
        .isEqualTo("22012");
    assertThat(client.tryExecute(resolve("COPY t TO '$/out/' (FORMAT csv, PARTITION_BY hub)")))
        .isEqualTo("58030");
    assertThat(client.tryExecute(resolve("COPY t TO '$/out/' (FORMAT csv, PARTITION_BY day)")))
        .isEqualTo("42703");
    assertThat(client.tryExecute(resolve("COPY t TO '$/a.csv' (FORMAT csv, PARTITION_BY hub)")))
        .isEqualTo("22023");
    assertThat(client.tryExecute("COPY t TO '%s/data/x/' (FORMAT csv)".formatted(storeDirectory)))
        .isEqualTo("42501");
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile)).isEmpty();
    }
    assertThat(
            client.execute(
                resolve("COPY (SELECT * FROM t WHERE id < 0) TO '$/out/' (FORMAT parquet)")))
        .isZero();
    assertThat(client.query(resolve("SELECT count(hub) FROM read_parquet('$/out/')")))
        .isEqualTo("0");
  }

  @Test
  void confinesRoleToItsLocations() throws IOException {
    for (String name :
        List.of(
            "in/ok/a",
            "in/adopted/a",
            "in/backup/data/a",
            "in/node/cache/a",
            "in/cluster/a",
            "in/key/a",
            "in2/a")) {
      writeFile(name + ".parquet", "SELECT %d AS id".formatted(name.hashCode()));
    }
    Files.createFile(
        Files.createDirectory(directory.resolve("in/backup/log")).resolve("00000000000000000000"));
    Files.createFile(directory.resolve("in/node/.wharf-node"));
    Files.createFile(directory.resolve("in/cluster/cluster.options"));
    Files.createLink(
        directory.resolve("in/key/b.parquet"),
        SecretFiles.register(directory.resolve("in/key/a.parquet")));
    Files.createSymbolicLink(directory.resolve("in/link"), directory.resolve("in2"));
    Files.createSymbolicLink(directory.resolve("in/b.parquet"), directory.resolve("in2/a.parquet"));
    client.execute(
        "CREATE TABLE t (id int)",
        formatAddFiles("in/adopted/a.parquet"),
        "CREATE ROLE loader LOGIN",
        "GRANT ALL ON t TO loader",
        resolve("GRANT READ ON LOCATION '$/in' TO loader"),
        resolve("GRANT WRITE ON LOCATION '$/in/out/' TO loader"),
        "GRANT ALL ON LOCATION '%s' TO loader".formatted(storeDirectory.getParent()));
    SqlClient loader = cluster.connect(1, "user=loader");
    Function<String, String> tryRead =
        pattern ->
            loader.tryExecute(resolve("SELECT * FROM read_parquet('%s')".formatted(pattern)));

    loader.execute(
        formatCopy("in/ok/*.parquet"),
        resolve("COPY t TO '$/in/out/1/' (FORMAT parquet)"),
        resolve("COPY t TO '$/in/out/a.csv'"));
    assertThat(
            loader.query(
                resolve("SELECT count(*) FROM read_parquet('file://$/in/{ok,out/1}/*.parquet')")))
        .isEqualTo("3");
    for (String pattern :
        List.of(
            "$/in2/a.parquet",
            "$/in2/absent",
            "$/in/../in2/a.parquet",
            "$/in*/a.parquet",
            "$/in/link/a.parquet",
            "$/in/link/absent",
            "$/in/b.parquet",
            "$/in/l*/a.parquet",
            "$/in/",
            "$/in/adopted/*",
            "$/in/b*/data/*",
            "$/in/backup/",
            "$/in/node/cache/a.parquet",
            "$/in/cluster/a.parquet",
            "$/in/key/a.parquet",
            "$/in/key/b*",
            storeDirectory + "/")) {
      assertThat(tryRead.apply(pattern)).as(pattern).isEqualTo("42501");
      assertThat(loader.tryExecute(resolve("COPY t FROM '%s' (FORMAT parquet)".formatted(pattern))))
          .as(pattern)
          .isEqualTo("42501");
    }
    Files.createSymbolicLink(directory.resolve("in/out/link"), directory.resolve("in2"));
    for (String location :
        List.of(
            "$/in/a.csv",
            "$/in/out/../a.csv",
            "$/in/out/link/a.csv",
            "$/in/out/link/new/",
            storeDirectory + "/a.csv")) {
      assertThat(loader.tryExecute(resolve("COPY t TO '%s'".formatted(location))))
          .as(location)
          .isEqualTo("42501");
    }
    assertThat(loader.tryExecute(resolve("GRANT READ ON LOCATION '$/in2' TO loader")))
        .isEqualTo("42501");
    assertThat(
            Stream.of("in", "$/in/*", "$/in/..", "$/in/link", "s3://")
                .map(
                    prefix ->
                        client.tryExecute(
                            resolve("GRANT READ ON LOCATION '%s' TO loader".formatted(prefix)))))
        .containsOnly("22023");
    for (String removal : List.of("TRUNCATE t", "DROP TABLE t")) {
      client.execute(removal);
      assertThat(tryRead.apply("$/in/adopted/a.parquet")).as(removal).isEqualTo("42501");
    }
    assertThat(client.query("SELECT count(*) FROM system.privileges WHERE grantee = 'loader'"))
        .isEqualTo("4");
    client.execute(resolve("REVOKE READ ON LOCATION '$/in/' FROM loader"));
    assertThat(tryRead.apply("$/in/ok/a.parquet")).isEqualTo("42501");
    client.execute("DROP OWNED BY loader", "DROP ROLE loader");
  }

  private String resolve(String sql) {
    return sql.replace("$", directory.toString());
  }
}
