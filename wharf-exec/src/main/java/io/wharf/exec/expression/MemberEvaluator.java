package io.wharf.exec.expression;

import io.wharf.exec.function.RowKernel;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.text.ArrayElements;
import io.wharf.text.ArrayText;
import io.wharf.text.JsonText;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.LongColumn;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Finds a member of a jsonb, or an element of an array, in each row of a batch. String results are
 * ranges of the input. A batch with escapes in a result, or with a long list, is left to the row
 * kernel.
 */
final class MemberEvaluator implements Evaluator {
  /** A batch walks a list from its start, whereas the row kernel keeps an index of it. */
  private static final int MAX_LIST_BYTES = 4096;

  private static final int ABSENT = -1;

  private final Evaluator containerOperand;
  private final Evaluator selectorOperand;
  private final RowKernel rowKernel;
  private final Type type;
  private final boolean readsJsonb;
  private final TextCodec codec = new TextCodec(ZoneOffset.UTC);
  private final ResultBuffers buffers = new ResultBuffers();
  private final ColumnBuilder parsedValues;

  MemberEvaluator(
      Call call, Evaluator containerOperand, Evaluator selectorOperand, RowKernel rowKernel) {
    this.containerOperand = containerOperand;
    this.selectorOperand = selectorOperand;
    this.rowKernel = rowKernel;
    type = call.type();
    readsJsonb = call.arguments().getFirst().type().isJson();
    parsedValues = new ColumnBuilder(type);
  }

  static boolean supports(Call call) {
    if (call.arguments().size() != 2 || call.type().isArray()) {
      return false;
    }
    boolean isJsonb = call.arguments().getFirst().type().kind() == TypeKind.JSONB;
    return switch (call.function()) {
      case ARRAY_ELEMENT -> true;
      case JSON_VALUE_AT -> isJsonb;
      case JSON_MEMBER, JSON_MEMBER_TEXT ->
          isJsonb
              && call.arguments().getLast() instanceof Expression.Constant(_, Value.BytesValue _);
      default -> false;
    };
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    return findMembers(
        (BytesColumn) containerOperand.evaluate(batch),
        selectorOperand.evaluate(batch),
        batch.rowCount());
  }

  ColumnVector findMembers(BytesColumn containers, ColumnVector selectors, int rowCount) {
    FlatBytesColumn members =
        new FlatBytesColumn(
            containers.data(), buffers.getStarts(rowCount), buffers.getEnds(rowCount), null);
    if (!(selectors instanceof LongColumn numbers)) {
      locateKey(containers, JsonText.quote(selectors.getValue(0).toString()), members, rowCount);
    } else if (!tryLocateElements(containers, numbers, members, rowCount)) {
      return rowKernel.apply(rowCount, containers, selectors);
    }
    FlatBytesColumn texts = tryUnquote(members, rowCount);
    if (texts == null) {
      return rowKernel.apply(rowCount, containers, selectors);
    }
    return type.isString() || type.isJson() ? texts : parseValues(texts, rowCount);
  }

  private static void locateKey(
      BytesColumn objects, byte[] key, FlatBytesColumn members, int rowCount) {
    byte[] data = objects.data();
    ByteRanges ranges = new ByteRanges(objects);
    boolean[] nulls = objects.nulls();
    for (int row = 0; row < rowCount; row++) {
      int start =
          nulls != null && nulls[row]
              ? ABSENT
              : JsonText.findJsonbMember(data, ranges.getStart(row), key);
      members.starts()[row] = start;
      members.ends()[row] = start == ABSENT ? 0 : JsonText.findValueEnd(data, start, data.length);
    }
  }

  /**
   * Rows that name successive elements of one list, as those of {@code unnest} do, continue one
   * walk.
   */
  private boolean tryLocateElements(
      BytesColumn lists, LongColumn numbers, FlatBytesColumn members, int rowCount) {
    byte[] data = lists.data();
    ByteRanges ranges = new ByteRanges(lists);
    boolean[] nulls = buffers.mergeNulls(lists, numbers, rowCount);
    int separatorLength = (readsJsonb ? ", " : ",").length();
    int listStart = ABSENT;
    long number = 0;
    int start = 0;
    int end = 0;
    for (int row = 0; row < rowCount; row++) {
      long target = numbers.values()[row];
      members.starts()[row] = ABSENT;
      if (target < 1 || (nulls != null && nulls[row])) {
        continue;
      }
      int closing = ranges.getEnd(row) - 1;
      if (listStart != ranges.getStart(row) || target < number) {
        listStart = ranges.getStart(row);
        if (closing - listStart > MAX_LIST_BYTES || (readsJsonb && data[listStart] != '[')) {
          return false;
        }
        number = 0;
        end = listStart + 1 - separatorLength;
      }
      for (; number < target && end + separatorLength < closing; number++) {
        start = end + separatorLength;
        end =
            readsJsonb
                ? JsonText.findValueEnd(data, start, closing)
                : ArrayText.findElementEnd(data, start, closing);
      }
      if (number == target) {
        members.starts()[row] = start;
        members.ends()[row] = end;
      }
    }
    return true;
  }

  /** Marks NULLs and removes quotes, or returns null if a member has an escape. */
  private @Nullable FlatBytesColumn tryUnquote(FlatBytesColumn members, int rowCount) {
    byte[] data = members.data();
    int[] starts = members.starts();
    int[] ends = members.ends();
    boolean[] nulls = buffers.getNulls(rowCount);
    boolean keepsJson = readsJsonb && type.equals(Type.JSONB);
    boolean hasNulls = false;
    for (int row = 0; row < rowCount; row++) {
      int start = starts[row];
      nulls[row] =
          start == ABSENT
              || (readsJsonb
                  ? !keepsJson && data[start] == 'n'
                  : ArrayElements.isNullKeyword(data, start, ends[row]));
      if (nulls[row]) {
        starts[row] = 0;
        ends[row] = 0;
        hasNulls = true;
      } else if (!keepsJson && data[start] == '"') {
        if (JsonText.hasEscapes(data, start, ends[row])) {
          return null;
        }
        starts[row]++;
        ends[row]--;
      }
    }
    return new FlatBytesColumn(data, starts, ends, hasNulls ? nulls : null);
  }

  private ColumnVector parseValues(FlatBytesColumn texts, int rowCount) {
    parsedValues.reset();
    for (int row = 0; row < rowCount; row++) {
      if (texts.isNull(row)) {
        parsedValues.appendNull();
      } else {
        codec.parse(type, texts.data(), texts.getStart(row), texts.getEnd(row), parsedValues);
      }
    }
    return parsedValues.getView();
  }
}
