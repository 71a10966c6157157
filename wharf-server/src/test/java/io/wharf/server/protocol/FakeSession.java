package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.text.DateOrder;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.LongColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A session that recognizes a few statements by their text, and otherwise returns its parameters as
 * one row.
 */
final class FakeSession implements ClientSession {
  static final int CANCEL_SECRET = 42;

  final Semaphore blockedStatements = new Semaphore(0);
  final CountDownLatch closed = new CountDownLatch(1);
  final AtomicLong producedRowCount = new AtomicLong();
  final List<Value> committedValues = new CopyOnWriteArrayList<>();

  private final ClientChannel channel;
  private final Semaphore cancellations = new Semaphore(0);
  private final List<Value> pendingValues = new ArrayList<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private String applicationName = "";
  private byte[] copiedBytes = {};

  FakeSession(ClientChannel channel) {
    this.channel = channel;
  }

  private record Result(List<ResultColumn> columns, Iterator<Batch> batches, String tag)
      implements StatementResult {
    Result(String tag) {
      this(null, Collections.emptyIterator(), tag);
    }

    @Override
    public List<ResultColumn> getColumns() {
      return columns;
    }

    @Override
    public Batch nextBatch() {
      return batches.hasNext() ? batches.next() : null;
    }

    @Override
    public String getCommandTag() {
      return tag;
    }

    @Override
    public void close() {}
  }

  /** An undeclared parameter gets the type that follows "AS" in the text. */
  @Override
  public Prepared prepare(Statement statement, String text, List<Type> declaredTypes) {
    List<Type> types =
        declaredTypes.stream()
            .map(
                type ->
                    type.equals(Type.UNKNOWN) && text.contains(" AS ")
                        ? Type.of(TypeKind.valueOf(text.substring(text.indexOf(" AS ") + 4)))
                        : type)
            .toList();
    List<Type> resultTypes =
        text.contains("series")
            ? List.of(Type.BIGINT)
            : text.contains("scaled")
                ? List.of(Type.decimal(38, Integer.parseInt(text.replaceAll(".*scaled", ""))))
                : types;
    return new Prepared(
        statement,
        text,
        types,
        text.startsWith("SELECT")
            ? resultTypes.stream().map(type -> new ResultColumn("c", type)).toList()
            : null,
        text.startsWith("SELECT"),
        null);
  }

  @Override
  public StatementResult execute(SourceStatement statement, String text) {
    return execute(prepare(statement.statement(), text, List.of()), List.of());
  }

  @Override
  public StatementResult execute(Prepared prepared, List<Constant> parameters) {
    String text = prepared.text();
    List<Value> values = parameters.stream().map(Constant::value).toList();
    if (text.equals("BEGIN") || text.equals("COMMIT") || text.equals("ROLLBACK")) {
      status = text.equals("BEGIN") ? TransactionStatus.IN_TRANSACTION : TransactionStatus.IDLE;
      return new Result(text);
    } else if (text.startsWith("SET")) {
      applicationName = text.replaceAll(".*= *|'", "");
      channel.sendNotice("a notice");
      return new Result("SET");
    } else if (text.startsWith("INSERT")) {
      if (values.contains(Value.of(-1))) {
        throw new WharfException(SqlState.NOT_NULL_VIOLATION, "refused");
      }
      pendingValues.addAll(values);
      return new Result("INSERT 0 1");
    } else if (text.startsWith("COPY")) {
      return copyBytes(text);
    } else if (text.contains("blocked")) {
      blockedStatements.release();
      cancellations.acquireUninterruptibly();
      throw new WharfException(SqlState.QUERY_CANCELED, "canceled");
    } else if (text.contains("series")) {
      long batchCount = Long.parseLong(text.replaceAll(".*series", ""));
      return new Result(
          prepared.resultColumns(),
          LongStream.range(0, batchCount)
              .mapToObj(
                  batch -> {
                    producedRowCount.addAndGet(1000);
                    return new Batch(
                        1000,
                        LongColumn.ofUnbounded(
                            LongStream.range(batch * 1000, (batch + 1) * 1000).toArray(), null));
                  })
              .iterator(),
          "SELECT " + batchCount * 1000);
    }
    List<Type> types =
        Objects.requireNonNullElse(prepared.resultColumns(), List.<ResultColumn>of()).stream()
            .map(ResultColumn::type)
            .toList();
    BatchBuilder builder = new BatchBuilder(types);
    builder.appendValues(
        IntStream.range(0, types.size())
            .mapToObj(
                i ->
                    types.get(i).kind() == TypeKind.DECIMAL && !values.get(i).isNull()
                        ? Decimals.toValue(
                            types.get(i),
                            Decimals.toBigDecimal(parameters.get(i).type(), values.get(i)))
                        : values.get(i))
            .toList());
    return new Result(prepared.resultColumns(), List.of(builder.getView()).iterator(), "SELECT 1");
  }

  private Result copyBytes(String text) {
    try {
      if (text.contains("STDOUT")) {
        try (OutputStream output = channel.beginCopyOut(1, false)) {
          output.write(copiedBytes);
        }
      } else if (text.contains("refusing")) {
        // Like an engine's thread that still reads when the statement fails.
        InputStream input = channel.beginCopyIn(1, false);
        var _ =
            CompletableFuture.runAsync(
                () -> assertThatThrownBy(input::readAllBytes).isInstanceOf(WharfException.class));
        throw new WharfException(SqlState.BAD_COPY_FILE_FORMAT, "refused");
      } else {
        copiedBytes = channel.beginCopyIn(1, false).readAllBytes();
      }
      return new Result("COPY " + copiedBytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void commitImplicitTransaction() {
    List<Value> values = List.copyOf(pendingValues);
    pendingValues.clear();
    if (values.contains(Value.of(-2))) {
      throw new WharfException(SqlState.SERIALIZATION_FAILURE, "conflict");
    }
    committedValues.addAll(values);
  }

  @Override
  public void abortStatement() {
    pendingValues.clear();
    status = status == TransactionStatus.IDLE ? status : TransactionStatus.FAILED;
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return status;
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return Map.of(
        "server_version",
        "17.0",
        "client_encoding",
        "UTF8",
        "DateStyle",
        "ISO, MDY",
        "integer_datetimes",
        "on",
        "standard_conforming_strings",
        "on",
        "TimeZone",
        "UTC",
        "application_name",
        applicationName);
  }

  @Override
  public ZoneId getTimeZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public DateOrder getDateOrder() {
    return DateOrder.UNSPECIFIED;
  }

  @Override
  public String getUserName() {
    return "wharf";
  }

  @Override
  public Runnable beginWait() {
    return () -> {};
  }

  @Override
  public Duration getIdleInTransactionTimeout() {
    return Duration.ZERO;
  }

  @Override
  public int getProcessId() {
    return 1;
  }

  @Override
  public int getCancelSecret() {
    return CANCEL_SECRET;
  }

  @Override
  public void cancel() {
    channel.abortCopyIn();
    cancellations.release();
  }

  @Override
  public void close() {
    closed.countDown();
  }

  @Override
  public List<ResultColumn> findCursorColumns(String name) {
    return null;
  }

  @Override
  public boolean hasRunningCursor() {
    return false;
  }
}
