package io.wharf.exec.scan;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.expression.Evaluator;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.RowFilter;
import io.wharf.schema.Field;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ArrowDurations;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.text.Utf8;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one field of COPY FROM from a Parquet file. */
final class ColumnImport {
  private final Field field;

  /** True if another field's name differs only in case, so that ignoring case would fill both. */
  private final boolean requiresExactName;

  private final EvaluationContext context;
  private final ColumnReader reader = new ColumnReader();

  ColumnImport(Field field, boolean requiresExactName, EvaluationContext context) {
    this.field = field;
    this.requiresExactName = requiresExactName;
    this.context = context;
  }

  /** A directory in {@code matchedPart} of the location must agree with the column of its name. */
  Source resolveSource(RangeReader file, String matchedPart, ParquetFooter footer) {
    ParquetColumn column = footer.findColumn(field.name());
    if (column == null || !matchesName(column.getName())) {
      return createConstantSource(file, getDirectoryValue(file, footer));
    }
    Value directoryValue = findDirectoryValue(matchedPart);
    if (column.hasNullType()) {
      return createConstantSource(file, directoryValue == null ? Value.NULL : directoryValue);
    }
    try {
      Function<Batch, ColumnVector> converter = createConverter(footer, column);
      return new Source(
          file,
          column,
          directoryValue == null ? converter : requireValue(converter, directoryValue));
    } catch (WharfException e) {
      throw addLocation(e, file);
    }
  }

  private Function<Batch, ColumnVector> requireValue(
      Function<Batch, ColumnVector> converter, Value directoryValue) {
    Variable converted = new Variable(0, field.name(), field.type());
    RowFilter agreement =
        ExpressionCompiler.compileFilter(
            new Expression.Comparison(
                ComparisonOperator.NOT_DISTINCT,
                converted,
                new Expression.Constant(field.type(), directoryValue)),
            List.of(converted),
            context);
    int[] selectedRows = new int[Batch.MAX_ROWS];
    return batch -> {
      ColumnVector values = converter.apply(batch);
      if (agreement.select(new Batch(batch.rowCount(), values), selectedRows) < batch.rowCount()) {
        throw new WharfException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "a value differs from that of the directory: to load the file's values, spell the directory in the pattern");
      }
      return values;
    };
  }

  private boolean matchesName(String name) {
    return requiresExactName ? name.equals(field.name()) : name.equalsIgnoreCase(field.name());
  }

  private @Nullable Value findDirectoryValue(String path) {
    return HiveLayout.parseValues(
            name -> matchesName(name) ? field : null, path, context.timeZone())
        .get(field.id());
  }

  private Value getDirectoryValue(RangeReader file, ParquetFooter footer) {
    Value value = findDirectoryValue(file.getName());
    if (value == null) {
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "file \"%s\" has no column \"%s\"; its columns are %s",
          file.getName(),
          field.name(),
          footer.getColumns().stream().map(ParquetColumn::getName).toList());
    }
    return value;
  }

  private Source createConstantSource(RangeReader file, Value value) {
    return new Source(
        file,
        null,
        ExpressionCompiler.compile(new Expression.Constant(field.type(), value), List.of(), context)
            ::evaluate);
  }

  private Type getDecodedType(ParquetColumn column) {
    return ImportedTypes.selectDecodedType(column, field.type(), context.timeZone());
  }

  private Function<Batch, ColumnVector> createConverter(
      ParquetFooter footer, ParquetColumn column) {
    if (field.type().equals(Type.INTERVAL)) {
      TimeUnit unit = footer.findDurationUnit(column);
      if (unit != null) {
        return batch ->
            ArrowDurations.convertToIntervals(
                (LongColumn) batch.getColumn(0), batch.rowCount(), unit, footer.isExact());
      }
    }
    Type decoded = getDecodedType(column);
    Evaluator cast = compileCast(decoded);
    return decoded.isString() && !column.getType().isString()
        ? batch -> cast.evaluate(validateText(batch))
        : cast::evaluate;
  }

  /**
   * A string is parsed as the field's type, as in CSV. An explicit cast to a string would truncate.
   */
  private Evaluator compileCast(Type sourceType) {
    Variable stored = new Variable(0, field.name(), sourceType);
    boolean isElementCast = sourceType.isArray() && field.type().isArray();
    Type source = isElementCast ? sourceType.getElementType() : sourceType;
    Type target = isElementCast ? field.type().getElementType() : field.type();
    CastContext castContext =
        source.isString() && !target.isString() ? CastContext.EXPLICIT : CastContext.ASSIGNMENT;
    return ExpressionCompiler.compile(
        Coercions.coerce(stored, field.type(), castContext), List.of(stored), context);
  }

  private static Batch validateText(Batch batch) {
    BytesColumn strings = (BytesColumn) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!strings.isNull(row)) {
        Utf8.validate(strings.data(), strings.getStart(row), strings.getEnd(row));
      }
    }
    return batch;
  }

  private WharfException addLocation(WharfException error, RangeReader file) {
    return new WharfException(
        error.getSqlState(),
        "column \"%s\" of file \"%s\": %s"
            .formatted(field.name(), file.getName(), error.getMessage()),
        error);
  }

  /** The field's values in one file. */
  final class Source {
    private final RangeReader file;

    /** Null if the field has a constant value. */
    private final @Nullable ParquetColumn column;

    private final Function<Batch, ColumnVector> converter;

    private Source(
        RangeReader file, @Nullable ParquetColumn column, Function<Batch, ColumnVector> converter) {
      this.file = file;
      this.column = column;
      this.converter = converter;
    }

    Stream<ColumnChunk> streamChunk(RowGroup group) {
      return Stream.ofNullable(column).map(group::getChunk);
    }

    /** {@code input} reads the source's file. */
    void open(RangeReader input, RowGroup group) {
      if (column != null) {
        reader.openAs(input, group.getChunk(column), getDecodedType(column));
      }
    }

    ColumnVector read(int startRow, int rowCount) {
      try {
        return converter.apply(
            column == null
                ? new Batch(rowCount)
                : new Batch(rowCount, reader.readRange(startRow, rowCount)));
      } catch (WharfException e) {
        throw addLocation(e, file);
      }
    }
  }
}
