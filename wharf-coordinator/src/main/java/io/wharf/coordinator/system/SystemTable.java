package io.wharf.coordinator.system;

import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are computed from objects of type {@code T} when a statement reads it.
 *
 * @param items lists the objects for the statement
 */
public record SystemTable<T>(
    String qualifiedName, Function<SessionView, List<T>> items, List<Column<T>> columns) {
  private static final int ESTIMATED_ROW_COUNT = 1000;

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

  public BatchSource open(SessionView session) {
    List<List<Value>> rows =
        items.apply(session).stream()
            .map(item -> columns.stream().map(column -> column.getter().apply(item)).toList())
            .toList();
    List<Batch> batches = ValueRows.toBatches(columns.stream().map(Column::type).toList(), rows);
    return new BatchSource() {
      @Override
      public int getMorselCount() {
        return batches.size();
      }

      @Override
      public Reader openReader() {
        return (morselIndex, sink) -> sink.accept(batches.get(morselIndex));
      }
    };
  }
}
