package io.wharf.bench.history;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultHandlerBase;

/**
 * Two executions of a statement with one parameter, as psycopg sends them if that parameter changes
 * its type: the first is already prepared, and a Parse precedes the second. JDBC's own batches
 * cannot do that, because they send Close first.
 */
final class ReparsedBatch {
  static final int EXECUTION_COUNT = 2;

  private final QueryExecutor executor;
  private final Query executions;

  /** Prepares the first execution of {@code sql}, until {@code connection} is closed. */
  ReparsedBatch(Connection connection, String sql) throws SQLException {
    executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
    executions =
        executor.createQuery(
                sql + ";" + sql, /* escapeProcessing= */ false, /* isParameterized= */ true)
            .query;
    Query first = requireNonNull(executions.getSubqueries())[0];
    ParameterList parameters = first.createParameterList();
    parameters.setNull(1, Oid.INT2);
    sendQuery(first, parameters, QueryExecutor.QUERY_DESCRIBE_ONLY);
  }

  /** Sends {@code value} as a smallint, and then as a bigint. */
  void executeBoth(long value) throws SQLException {
    ParameterList parameters = executions.createParameterList();
    parameters.setLiteralParameter(1, Long.toString(value), Oid.INT2);
    parameters.setLiteralParameter(2, Long.toString(value), Oid.INT8);
    sendQuery(executions, parameters, QueryExecutor.QUERY_NO_RESULTS);
  }

  private void sendQuery(Query query, ParameterList parameters, int flags) throws SQLException {
    ResultHandlerBase handler =
        new ResultHandlerBase() {
          @Override
          public void handleWarning(SQLWarning warning) {}
        };
    executor.execute(query, parameters, handler, 0, 0, flags | QueryExecutor.QUERY_SUPPRESS_BEGIN);
  }
}
