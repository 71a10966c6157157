package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.text.ArrayCodec;
import io.wharf.text.ArrayText;
import io.wharf.text.JsonScalars;
import io.wharf.text.JsonText;
import io.wharf.text.JsonbObjectWriter;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.text.Utf8;
import io.wharf.type.Type;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the rows of a nested chunk from its leaves, as the text of arrays or of jsonb.
 * Reusable, not thread-safe.
 */
final class NestedReader {
  private final TextCodec codec = new TextCodec(ZoneOffset.UTC);
  private final ArrayCodec arrays = new ArrayCodec(codec);
  private final JsonScalars scalars = new JsonScalars(codec);
  private final TextBuffer output = new TextBuffer();
  private final JsonbObjectWriter objects = new JsonbObjectWriter(output);
  private final List<LeafCursor> cursorPool = new ArrayList<>();
  private int[] starts = {};
  private int[] ends = {};
  private boolean[] nulls = {};

  /** Null before the first call of {@link #open}. */
  private @Nullable Source source;

  private record Source(RangeReader input, NestedChunk chunk, Node root) {}

  /** A part of the column's schema, paired with the field that it is read as. */
  private static final class Node {
    final Type type;
    final Levels levels;

    /** Whether bytes without a string annotation are read as text. */
    final boolean validatesText;

    final LeafCursor[] leaves;
    final Node[] children;

    /**
     * For a struct, the keys of the result in jsonb's order, each with its child or null if the
     * file lacks it.
     */
    final byte[][] keys;

    final @Nullable Node[] keyedChildren;

    /** The children of a struct that the field no longer has. */
    final Node[] droppedChildren;

    Node(ParquetColumn column, @Nullable Field target, Iterator<LeafCursor> cursors) {
      Type stored = column.getType();
      Field field = target == null ? ParquetColumn.createUnnumberedField(stored) : target;
      type =
          stored.getPhysicalType() == field.type().getPhysicalType()
              ? field.type()
              : stored.withVariant(field.type().variant());
      levels = column.getLevels();
      validatesText = stored.equals(Type.BYTEA) && type.isString();
      List<Field> fields = field.getChildren();
      Map<String, @Nullable Node> childrenByName = new TreeMap<>(JsonText::compareKeys);
      fields.forEach(child -> childrenByName.put(child.name(), null));
      List<Node> dropped = new ArrayList<>();
      children = new Node[column.getChildren().size()];
      for (int i = 0; i < children.length; i++) {
        Field match = column.findChildField(i, fields);
        children[i] = new Node(column.getChildren().get(i), match, cursors);
        if (match == null) {
          dropped.add(children[i]);
        } else {
          childrenByName.put(match.name(), children[i]);
        }
      }
      keys = childrenByName.keySet().stream().map(JsonText::quote).toArray(byte[][]::new);
      keyedChildren = childrenByName.values().toArray(new Node[0]);
      droppedChildren = dropped.toArray(new Node[0]);
      leaves =
          children.length == 0
              ? new LeafCursor[] {cursors.next()}
              : Stream.of(children)
                  .flatMap(child -> Stream.of(child.leaves))
                  .toArray(LeafCursor[]::new);
    }

    /** Returns the column that holds the next value of this leaf. */
    ColumnVector getLeafValues() {
      ColumnVector values = leaves[0].getValues();
      if (validatesText && values instanceof BytesColumn strings) {
        int index = leaves[0].getValueIndex();
        Utf8.validate(strings.data(), strings.getStart(index), strings.getEnd(index));
      }
      return values;
    }

    /** Consumes a NULL, or returns false if the next value is not one. */
    boolean skipNull() {
      return skipBelow(levels.definition());
    }

    /** Consumes an empty list or map, or returns false if it has an element. */
    boolean skipEmpty() {
      return skipBelow(levels.definition() + 1);
    }

    private boolean skipBelow(int definitionLevel) {
      if (leaves[0].getDefinitionLevel() >= definitionLevel) {
        return false;
      }
      for (LeafCursor leaf : leaves) {
        leaf.advance();
      }
      return true;
    }

    void skipValue() {
      for (LeafCursor leaf : leaves) {
        do {
          leaf.advance();
        } while (leaf.getRepetitionLevel() > levels.repetition());
      }
    }

    boolean hasNextElement() {
      return leaves[0].getRepetitionLevel() > levels.repetition();
    }
  }

  /** {@code field} is null to read the chunk as its own type. */
  void open(RangeReader input, NestedChunk chunk, @Nullable Field field) {
    while (cursorPool.size() < chunk.leaves().size()) {
      cursorPool.add(new LeafCursor());
    }
    source = new Source(input, chunk, new Node(chunk.column(), field, cursorPool.iterator()));
    openLeaves(source);
  }

  private static void openLeaves(Source source) {
    for (int i = 0; i < source.root.leaves.length; i++) {
      source.root.leaves[i].open(source.input, source.chunk.leaves().get(i));
    }
  }

  /**
   * Returns the {@code count} rows that {@code rows} maps ascending indexes to, until the next
   * call.
   */
  ColumnVector readRows(IntUnaryOperator rows, int count) {
    Source current = requireNonNull(source);
    int lastRow = rows.applyAsInt(count - 1);
    Objects.checkFromToIndex(rows.applyAsInt(0), lastRow + 1, current.chunk.getRowCount());
    objects.reset();
    starts = ByteArrays.reserve(starts, count);
    ends = ByteArrays.reserve(ends, count);
    nulls = ByteArrays.reserve(nulls, count);
    boolean hasNulls = false;
    try {
      for (int index = 0; index < count; index++) {
        int row = rows.applyAsInt(index);
        boolean isRepeated = index > 0 && row == rows.applyAsInt(index - 1);
        starts[index] = isRepeated ? starts[index - 1] : output.getLength();
        nulls[index] = isRepeated ? nulls[index - 1] : !appendRow(current.root, row, lastRow);
        ends[index] = output.getLength();
        hasNulls |= nulls[index];
      }
    } catch (RuntimeException e) {
      // The cursors may be within a row.
      openLeaves(current);
      throw current.chunk.column().describeFailure(current.input, e);
    }
    return new FlatBytesColumn(output.getData(), starts, ends, hasNulls ? nulls : null);
  }

  /** Returns false if the row is NULL. */
  private boolean appendRow(Node root, int row, int lastRow) {
    for (LeafCursor leaf : root.leaves) {
      leaf.startRow(row, lastRow);
    }
    boolean hasValue = !root.skipNull();
    if (hasValue && root.type.isArray()) {
      appendArray(root);
    } else if (hasValue) {
      appendJson(root);
    }
    for (LeafCursor leaf : root.leaves) {
      if (leaf.getRepetitionLevel() != 0) {
        throw new MalformedDataException("its leaves disagree about the length of row %d", row);
      }
    }
    return hasValue;
  }

  private void appendArray(Node list) {
    Node element = list.children[0];
    LeafCursor leaf = list.leaves[0];
    output.appendByte('{');
    for (boolean hasNext = !list.skipEmpty(); hasNext; hasNext = list.hasNextElement()) {
      if (element.skipNull()) {
        ArrayText.startElement(output);
        ArrayText.appendNull(output);
      } else {
        arrays.appendElement(element.type, element.getLeafValues(), leaf.getValueIndex(), output);
        leaf.advance();
      }
    }
    output.appendByte('}');
  }

  private void appendJson(@Nullable Node node) {
    if (node == null || node.skipNull()) {
      JsonText.appendNull(output);
    } else if (node.children.length == 0) {
      LeafCursor leaf = node.leaves[0];
      scalars.appendJsonb(node.type, node.getLeafValues(), leaf.getValueIndex(), output);
      leaf.advance();
    } else if (node.type.isList()) {
      appendList(node);
    } else if (node.type.variant() == Type.Variant.MAP) {
      appendMap(node);
    } else {
      appendStruct(node);
    }
  }

  private void appendList(Node list) {
    output.appendByte('[');
    for (boolean hasNext = !list.skipEmpty(); hasNext; hasNext = list.hasNextElement()) {
      JsonText.startElement(output);
      appendJson(list.children[0]);
    }
    output.appendByte(']');
  }

  private void appendMap(Node map) {
    Node key = map.children[0];
    LeafCursor leaf = key.leaves[0];
    int firstMember = objects.startObject();
    for (boolean hasNext = !map.skipEmpty(); hasNext; hasNext = map.hasNextElement()) {
      if (key.skipNull()) {
        throw new MalformedDataException("a map has a NULL key");
      }
      objects.startKey();
      scalars.appendString(key.type, key.getLeafValues(), leaf.getValueIndex(), output);
      objects.finishKey();
      leaf.advance();
      appendJson(map.children[1]);
    }
    objects.finishObject(firstMember);
  }

  private void appendStruct(Node struct) {
    output.appendByte('{');
    for (int i = 0; i < struct.keys.length; i++) {
      if (i > 0) {
        output.appendByte(',');
        output.appendByte(' ');
      }
      output.append(struct.keys[i], 0, struct.keys[i].length);
      output.appendByte(':');
      output.appendByte(' ');
      appendJson(struct.keyedChildren[i]);
    }
    output.appendByte('}');
    for (Node child : struct.droppedChildren) {
      child.skipValue();
    }
  }
}
