package io.wharf.bench.oracle;

import io.wharf.bench.driver.Client;
import io.wharf.bench.driver.Dialect;
import io.wharf.bench.driver.Session;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.ParquetGenerator;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Table;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Freshly loaded tables in DuckDB, which supplies the answers of invented histories. */
abstract class DuckDbFixture {
  static final Dataset DATASET = Dataset.ofDefaultCorrections(3, 20_000, 2);
  static final Write MERGE = new Write.Merge(Corrections.RECENT);
  static final Query LAST_WEEK = new Query(Kind.D1, Dataset.LAST_DAY, 0);
  static final long ID = DATASET.rowCount();
  static final Write DELETE = new Write.DeleteCustomer(DATASET.getCustomer(ID), false);

  @TempDir static Path dataDirectory;

  private final Session session =
      new Session(new Session.Endpoints(List.of("jdbc:duckdb:"), Map.of()), 0);
  final History history = new History();

  @BeforeEach
  void loadTables() throws IOException, SQLException {
    Path directory = ParquetGenerator.generate(DATASET, dataDirectory);
    try (Statement statement = session.getConnection().createStatement()) {
      for (Table table : Table.values()) {
        Dialect.DUCKDB.loadTable(statement, table, directory.toString(), List.of(), false);
      }
    }
  }

  @AfterEach
  void closeSession() throws SQLException {
    session.close();
  }

  static Query lookUp(long id) {
    return new Query(Kind.D5, DATASET.getDay(id), id);
  }

  int countWrongAnswers() {
    return Oracle.check(DATASET, history).wrongCount();
  }

  Answer fetchAnswer(Query query) {
    Client client = new Client(DATASET);
    client.read(session, query);
    return client.history.getReads().getFirst().answer();
  }

  long executeWrite(Write write) {
    Client client = new Client(DATASET);
    client.write(session, write);
    return client.history.getWrites().getFirst().rowCount().orElseThrow();
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = session.getConnection().createStatement()) {
      statement.execute(sql);
    }
  }
}
