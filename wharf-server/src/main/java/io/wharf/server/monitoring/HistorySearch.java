package io.wharf.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.SessionService;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.server.http.HttpCall;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored history for the console. Each search is a query in a session of the signed-in
 * user, so it has that user's privileges and limits.
 */
final class HistorySearch {
  private static final int PAGE_LENGTH = 10;
  private static final int MAX_PAGE_INDEX = 10_000;
  private static final Set<String> ORDER_COLUMNS = Set.of("ended_at", "elapsed_ms", "cpu_ms");

  /** {@code $1} is the text to find, and {@code $2} the number of hours to search. */
  private static final String CONDITION =
      """
      %s > now() - $2::integer * interval '1 hour' AND ($1 = '' OR user_name = $1 OR %s = lower($1)
        OR sqlstate = upper($1) OR strpos(lower(query), lower($1)) > 0)""";

  private record Channel(String clientAddress) implements ClientChannel {
    @Override
    public String getClientAddress() {
      return clientAddress;
    }

    @Override
    public void sendNotice(String message) {}

    @Override
    public InputStream beginCopyIn(int columnCount, boolean isBinary) {
      throw new UnsupportedOperationException("the console runs no COPY");
    }

    @Override
    public OutputStream beginCopyOut(int columnCount, boolean isBinary) {
      throw new UnsupportedOperationException("the console runs no COPY");
    }

    @Override
    public boolean deallocate(@Nullable String name) {
      return false;
    }
  }

  private final SessionService sessions;
  private final HttpCall call;

  HistorySearch(SessionService sessions, HttpCall call) {
    this.sessions = sessions;
    this.call = call;
  }

  ConsoleState.Page<Map<String, Object>> searchStatements() {
    String order = requireNonNullElse(call.findQueryParameter("order"), "ended_at");
    if (!ORDER_COLUMNS.contains(order)) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "parameter \"order\" must be ended_at, elapsed_ms or cpu_ms, not \"%s\"",
          order);
    }
    return searchPage(
        "SELECT query_id, ended_at, user_name, query, state, sqlstate, elapsed_ms, cpu_ms FROM system.query_history WHERE %s ORDER BY %s DESC NULLS LAST, query_id DESC"
            .formatted(CONDITION.formatted("ended_at", "state"), order));
  }

  ConsoleState.Page<Map<String, Object>> searchAuditLog() {
    return searchPage(
        "SELECT occurred_at, user_name, client_address, category, action, outcome, sqlstate, query FROM system.audit_log WHERE %s ORDER BY occurred_at DESC, sequence DESC"
            .formatted(CONDITION.formatted("occurred_at", "category")));
  }

  /** Returns the statement's row, or no row if the user may see none. */
  List<Map<String, Object>> findStatement(long queryId) {
    return runQuery(
        "SELECT * FROM system.query_history WHERE query_id = $1::bigint ORDER BY ended_at DESC LIMIT 1",
        Long.toString(queryId));
  }

  private ConsoleState.Page<Map<String, Object>> searchPage(String sql) {
    String page = requireNonNullElse(call.findQueryParameter("page"), "0");
    if (!page.matches("\\d{1,9}") || Integer.parseInt(page) > MAX_PAGE_INDEX) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "parameter \"page\" must be from 0 to %d, not \"%s\"",
          MAX_PAGE_INDEX,
          page);
    }
    int index = Integer.parseInt(page);
    List<Map<String, Object>> rows =
        runQuery(
            "%s LIMIT %d OFFSET %d".formatted(sql, PAGE_LENGTH + 1, index * PAGE_LENGTH),
            requireNonNullElse(call.findQueryParameter("text"), "").strip(),
            requireNonNullElse(call.findQueryParameter("hours"), "24"));
    return new ConsoleState.Page<>(
        rows.subList(0, Math.min(rows.size(), PAGE_LENGTH)),
        index,
        rows.size() > PAGE_LENGTH,
        index * PAGE_LENGTH + rows.size());
  }

  private List<Map<String, Object>> runQuery(String sql, String... parameters) {
    List<Expression.Constant> values =
        Stream.of(parameters)
            .map(text -> new Expression.Constant(Type.TEXT, Value.of(text)))
            .toList();
    try (ClientSession session =
        sessions.openSession(
            call.user(),
            Map.of("application_name", "wharf console"),
            new Channel(call.clientAddress()))) {
      ClientSession.Prepared prepared =
          session.prepare(Parser.parseQuery(sql), sql, Expressions.getTypes(values));
      try (StatementResult result = session.execute(prepared, values)) {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Batch batch = result.nextBatch(); batch != null; batch = result.nextBatch()) {
          for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            rows.add(convertRow(requireNonNull(result.getColumns()), batch, rowIndex));
          }
        }
        return rows;
      }
    }
  }

  /** Omits NULLs. A timestamp is in microseconds. */
  private static Map<String, Object> convertRow(
      List<ResultColumn> columns, Batch batch, int rowIndex) {
    Map<String, Object> row = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).name();
      switch (batch.getColumn(index).getValue(rowIndex)) {
        case Value.LongValue(long number) -> row.put(name, number);
        case Value.DoubleValue(double number) -> row.put(name, number);
        case Value.BytesValue(byte[] bytes) -> row.put(name, new String(bytes, UTF_8));
        case Value.NullValue _ -> {}
        case Value.Int128Value _ ->
            throw new IllegalStateException("column " + name + " is a decimal");
      }
    }
    return row;
  }
}
