package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Converts the fields of records to typed columns. Not thread-safe. */
final class RecordConverter {
  private static final int MAX_REJECTED_BYTES = 1000;

  private final Consumer<RejectedRow> rejectHandler;
  private final List<Field> fields;
  private final boolean isInferred;
  private final CopyOptions options;
  private final TextCodec codec;
  private final BatchBuilder builder;
  private final byte[] nullMarker;
  private final boolean[] forceNotNull;
  private final boolean[] forceNull;

  RecordConverter(
      List<Field> fields,
      boolean isInferred,
      CopyOptions options,
      EvaluationContext session,
      Consumer<RejectedRow> rejectHandler) {
    this.rejectHandler = rejectHandler;
    this.fields = fields;
    this.isInferred = isInferred;
    this.options = options;
    codec =
        new TextCodec(
            session.timeZone(),
            options.dateOrder() == DateOrder.UNSPECIFIED
                ? session.dateOrder()
                : options.dateOrder());
    builder = new BatchBuilder(fields.stream().map(Field::type).toList());
    nullMarker = options.nullText().getBytes(UTF_8);
    List<String> columnNames = fields.stream().map(Field::name).toList();
    forceNotNull = CopyOptions.selectColumns(options.forceNotNull(), columnNames);
    forceNull = CopyOptions.selectColumns(options.forceNull(), columnNames);
  }

  /** Returns the rows of {@code chunk}, which are valid until the next call. There may be none. */
  Batch convertChunk(String inputName, RecordChunk chunk, RecordLayout layout) {
    builder.reset();
    int[] columnIndexes = layout.columnIndexes();
    int[] titles =
        IntStream.range(0, layout.firstRecord() - 1)
            .filter(record -> !chunk.isEmpty(record))
            .toArray();
    if (titles.length > 0) {
      reportSkip(
          inputName, chunk, titles[0], "skipped title lines above the header: " + titles.length);
    }
    for (int record = layout.firstRecord(); record < chunk.getRecordCount(); record++) {
      int field = -1;
      try {
        if (chunk.isEmpty(record)
            && shouldSkipEmptyRecord(chunk.getFieldCount(record), columnIndexes.length)) {
          if (chunk.getFieldCount(record) > 1
              && options.emptyRows() != CopyOptions.EmptyRows.SKIP) {
            reportSkip(
                inputName, chunk, record, "skipped this and any other row of only delimiters");
          }
          continue;
        }
        if (fields.size() > 1 && chunk.isBlankLine(record)) {
          continue;
        }
        requireFieldCount(chunk, record, columnIndexes);
        for (field = 0; field < columnIndexes.length; field++) {
          if (columnIndexes[field] >= 0) {
            convertField(chunk, record, field, columnIndexes[field]);
          } else if (chunk.getEnd(record, field) > chunk.getStart(record, field)) {
            throw WharfException.format(
                SqlState.BAD_COPY_FILE_FORMAT,
                "field %d has a value, but no name in the header",
                field + 1);
          }
        }
        builder.finishRow();
      } catch (WharfException e) {
        RejectedRow row =
            new RejectedRow(
                inputName,
                chunk.getLineNumber(record),
                field < 0 || columnIndexes[field] < 0
                    ? null
                    : fields.get(columnIndexes[field]).name(),
                e.getSqlState(),
                String.valueOf(e.getMessage()),
                chunk.abbreviateRecord(record, options.delimiter(), MAX_REJECTED_BYTES));
        if (e.getSqlState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE) {
          // A wrong encoding is a fault of the whole input, so it is never ignored.
          throw row.toError("; set ENCODING if the input is not UTF-8");
        }
        if (options.rejectLimit() == 0 || !isCausedByRecord(e.getSqlState())) {
          throw row.toError(
              isInferred && row.columnName() != null ? InferredTypes.formatHint(e) : "");
        }
        builder.discardRow();
        rejectHandler.accept(row);
      }
    }
    return builder.getView();
  }

  /** Other errors, such as a lack of memory, can hit a valid record, which must not be skipped. */
  private static boolean isCausedByRecord(SqlState state) {
    return state.isExpressionFailure() || state == SqlState.NOT_NULL_VIOLATION;
  }

  private void reportSkip(String inputName, RecordChunk chunk, int record, String message) {
    rejectHandler.accept(
        new RejectedRow(
            inputName, chunk.getLineNumber(record), null, SqlState.WARNING, message, ""));
  }

  private boolean shouldSkipEmptyRecord(int fieldCount, int expectedFieldCount) {
    if (options.emptyRows() == CopyOptions.EmptyRows.SKIP) {
      return true;
    }
    if (fieldCount != expectedFieldCount) {
      return fieldCount == 1 || options.emptyRows() != CopyOptions.EmptyRows.KEEP;
    }
    if (options.emptyRows() == CopyOptions.EmptyRows.KEEP
        || options.format() == CopyOptions.Format.TEXT
        || fieldCount == 1) {
      return false;
    }
    if (nullMarker.length == 0
        && IntStream.range(0, fields.size())
            .anyMatch(i -> !fields.get(i).nullable() && !forceNotNull[i])) {
      return true;
    }
    throw new WharfException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "every field is empty: add EMPTY_ROWS skip to ignore such rows, or EMPTY_ROWS keep to load them");
  }

  private void requireFieldCount(RecordChunk chunk, int record, int[] columnIndexes) {
    int fieldCount = chunk.getFieldCount(record);
    if (fieldCount != columnIndexes.length) {
      String problem =
          fieldCount > columnIndexes.length
              ? "extra data after last expected column"
              : columnIndexes[fieldCount] < 0
                  ? "fewer fields than in the header"
                  : "missing data for column \""
                      + fields.get(columnIndexes[fieldCount]).name()
                      + "\"";
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "%s (%d fields for %d columns)%s",
          problem,
          fieldCount,
          columnIndexes.length,
          RecordLayout.suggestDelimiter(chunk.decodeFields(record), options));
    }
  }

  private void convertField(RecordChunk chunk, int record, int field, int column) {
    Field target = fields.get(column);
    boolean mayBeNull = chunk.isLiteral(record, field) ? forceNull[column] : !forceNotNull[column];
    if (!mayBeNull || !chunk.fieldEquals(record, field, nullMarker)) {
      if (isInferred) {
        InferredTypes.requireExact(
            target.type(),
            chunk.getBuffer().getData(),
            chunk.getStart(record, field),
            chunk.getEnd(record, field));
      }
      codec.parse(
          target.type(),
          chunk.getBuffer().getData(),
          chunk.getStart(record, field),
          chunk.getEnd(record, field),
          builder.getColumn(column));
    } else if (target.nullable()) {
      builder.getColumn(column).appendNull();
    } else {
      throw new WharfException(
          SqlState.NOT_NULL_VIOLATION, "null value violates not-null constraint");
    }
  }
}
