package io.wharf.coordinator.system;

import io.wharf.error.CancellationScope;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are computed from objects of type {@code T} when a statement reads it.
 *
 * <p>Invariant: a scan holds the values of one batch. A table that can have more rows than the
 * catalog has relations streams its objects too.
 */
public final class SystemTable<T> {
  private static final int ESTIMATED_ROW_COUNT = 1000;

  private final String qualifiedName;
  private final List<Column<T>> columns;
  private final Function<SessionView, Stream<T>> items;

  /** Creates a table whose objects {@code items} lists for the statement. */
  public SystemTable(
      String qualifiedName, Function<SessionView, List<T>> items, List<Column<T>> columns) {
    this(qualifiedName, columns, items.andThen(List::stream));
  }

  private SystemTable(
      String qualifiedName, List<Column<T>> columns, Function<SessionView, Stream<T>> items) {
    this.qualifiedName = qualifiedName;
    this.columns = columns;
    this.items = items;
  }

  /**
   * Creates a table of many objects. A cursor consumes the stream while its session runs other
   * statements, so its lazy steps must not use the session.
   */
  static <T> SystemTable<T> ofStream(
      String qualifiedName, Function<SessionView, Stream<T>> items, List<Column<T>> columns) {
    return new SystemTable<>(qualifiedName, columns, items);
  }

  public String qualifiedName() {
    return qualifiedName;
  }

  /** A column, and how to compute it. A getter's null is NULL. */
  public record Column<T>(String name, Type type, Function<T, Value> getter) {
    public static <T> Column<T> ofText(String name, Function<T, @Nullable Object> getter) {
      return new Column<>(
          name,
          Type.TEXT,
          item -> {
            Object value = getter.apply(item);
            return value == null ? Value.NULL : Value.of(value.toString());
          });
    }

    public static <T> Column<T> ofBigint(String name, ToLongFunction<T> getter) {
      return new Column<>(name, Type.BIGINT, item -> Value.of(getter.applyAsLong(item)));
    }

    public static <T> Column<T> ofNullableBigint(
        String name, Function<T, @Nullable Number> getter) {
      return ofNullable(name, Type.BIGINT, getter, number -> Value.of(number.longValue()));
    }

    public static <T> Column<T> ofDouble(String name, Function<T, @Nullable Number> getter) {
      return ofNullable(
          name, Type.DOUBLE, getter, number -> new Value.DoubleValue(number.doubleValue()));
    }

    private static <T> Column<T> ofNullable(
        String name,
        Type type,
        Function<T, @Nullable Number> getter,
        Function<Number, Value> converter) {
      return new Column<>(
          name,
          type,
          item -> {
            Number number = getter.apply(item);
            return number == null ? Value.NULL : converter.apply(number);
          });
    }

    public static <T> Column<T> ofBoolean(String name, Predicate<T> getter) {
      return new Column<>(name, Type.BOOLEAN, item -> Value.of(getter.test(item)));
    }

    public static <T> Column<T> ofTimestamp(
        String name, Function<T, @Nullable Number> epochMillis) {
      return ofNullable(
          name,
          Type.TIMESTAMPTZ,
          epochMillis,
          millis -> Value.of(TimeUnit.MILLISECONDS.toMicros(millis.longValue())));
    }
  }

  public Catalog.External describe() {
    return new Catalog.External(
        qualifiedName,
        columns.stream().map(column -> new ResultColumn(column.name(), column.type())).toList(),
        ESTIMATED_ROW_COUNT,
        Set.of());
  }

  /** Returns a source that can be read once. */
  public BatchSource open(SessionView session) {
    return openItems(items.apply(session));
  }

  BatchSource openItems(Stream<T> rows) {
    return new BatchSource() {
      @Override
      public int getMorselCount() {
        return 1;
      }

      @Override
      public Reader openReader() {
        return (_, sink) -> writeRows(rows, sink);
      }
    };
  }

  /** Returns false if {@code sink} needs no more input. */
  private boolean writeRows(Stream<T> rows, BatchSink sink) {
    BatchBuilder builder = new BatchBuilder(columns.stream().map(Column::type).toList());
    boolean needsInput =
        rows.allMatch(
            item -> {
              for (int index = 0; index < columns.size(); index++) {
                builder.getColumn(index).appendValue(columns.get(index).getter().apply(item));
              }
              builder.finishRow();
              if (builder.getRowCount() < Batch.MAX_ROWS
                  && builder.getStringBytes() < Batch.MAX_STRING_BYTES) {
                return true;
              }
              CancellationScope.throwIfCanceled();
              boolean isAccepted = sink.accept(builder.getView());
              builder.reset();
              return isAccepted;
            });
    return needsInput && (builder.getRowCount() == 0 || sink.accept(builder.getView()));
  }
}
