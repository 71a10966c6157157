package io.wharf.storage.parquet;

import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.text.ArrayElements;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonScalars;
import io.wharf.text.JsonText;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalTypes;
import org.apache.parquet.format.SchemaElement;

/**
 * Splits arrays, and jsonb of a list, map or row type, into the levels and values of Parquet's leaf
 * columns.
 */
final class NestedWriter implements FieldWriter {
  private final Field field;
  private final Function<Type, ColumnFormat> formatSelector;
  private final PageEncoder encoder;
  private final TextCodec codec = new TextCodec(ZoneOffset.UTC);
  private final JsonScalars scalars = new JsonScalars(codec);
  private final ArrayElements elements = new ArrayElements();
  private final List<SchemaElement> schema = new ArrayList<>();
  private final List<Leaf> leaves = new ArrayList<>();
  private final Node root;
  private long bufferedBytes;
  private long nullCount;

  private record Leaf(ColumnWriter writer, ColumnBuilder values) {}

  /**
   * A part of the column's type, with the leaves [firstLeaf, endLeaf).
   *
   * @param children those of a row are in the order of jsonb's keys
   */
  private record Node(
      Type type,
      Levels levels,
      List<Node> children,
      int firstLeaf,
      int endLeaf,
      JsonCursor cursor) {}

  NestedWriter(Field field, Function<Type, ColumnFormat> formatSelector, PageEncoder encoder) {
    this.field = field;
    this.formatSelector = formatSelector;
    this.encoder = encoder;
    root = addField(field, List.of(), Levels.ROOT);
  }

  private Node addField(Field part, List<String> parentPath, Levels parent) {
    Type type = part.type();
    Levels levels = parent.addOptional(part.nullable());
    List<String> path = new ArrayList<>(parentPath);
    path.add(part.name());
    int firstLeaf = leaves.size();
    boolean isRow = type.variant() == Type.Variant.ROW;
    if (!type.isNested()) {
      ColumnWriter writer =
          new ColumnWriter(part, path, levels, formatSelector.apply(type), encoder);
      schema.addAll(writer.listSchemaElements());
      leaves.add(new Leaf(writer, new ColumnBuilder(type)));
    } else if (isRow) {
      schema.add(ColumnFormat.createElement(part).setNum_children(type.members().size()));
    } else {
      schema.add(
          ColumnFormat.createElement(part)
              .setNum_children(1)
              .setLogicalType(type.isList() ? LogicalTypes.LIST : LogicalTypes.MAP)
              .setConverted_type(type.isList() ? ConvertedType.LIST : ConvertedType.MAP));
      path.add(type.isList() ? "list" : "key_value");
      schema.add(
          new SchemaElement(path.getLast())
              .setRepetition_type(FieldRepetitionType.REPEATED)
              .setNum_children(type.getChildren().size()));
    }
    // A map's "key" also sorts before its "value".
    Map<String, Node> children = new TreeMap<>(JsonText::compareKeys);
    for (Field child : part.getChildren()) {
      children.put(
          child.name(),
          addField(child, path, isRow ? levels.enterStruct() : levels.enterRepeated()));
    }
    return new Node(
        type, levels, List.copyOf(children.values()), firstLeaf, leaves.size(), new JsonCursor());
  }

  @Override
  public List<SchemaElement> listSchemaElements() {
    return schema;
  }

  @Override
  public List<ColumnWriter> listLeaves() {
    return leaves.stream().map(Leaf::writer).toList();
  }

  @Override
  public void append(ColumnVector column, int start, int count) {
    BytesColumn texts = (BytesColumn) column;
    for (int row = start; row < start + count; row++) {
      if (texts.isNull(row)) {
        if (!field.nullable()) {
          throw FieldWriter.createNullError(field);
        }
        nullCount++;
        appendLevels(root, 0, 0);
        continue;
      }
      bufferedBytes += texts.getEnd(row) - texts.getStart(row);
      if (root.type.isArray()) {
        appendArray(texts.data(), texts.getStart(row), texts.getEnd(row));
      } else {
        appendJson(root, texts.data(), texts.getStart(row), texts.getEnd(row), 0);
      }
    }
    for (Leaf leaf : leaves) {
      leaf.writer.appendValues(leaf.values);
      leaf.values.reset();
    }
  }

  private void appendArray(byte[] data, int start, int end) {
    elements.split(data, start, end);
    if (elements.getCount() == 0) {
      appendLevels(root, 0, root.levels.definition());
    }
    Node element = root.children.getFirst();
    Leaf leaf = leaves.getFirst();
    for (int index = 0; index < elements.getCount(); index++) {
      boolean isNull = elements.isNull(index);
      leaf.writer.appendLevels(Math.min(index, 1), element.levels.definition() - (isNull ? 1 : 0));
      if (!isNull) {
        codec.parse(
            element.type,
            elements.getData(),
            elements.getStart(index),
            elements.getEnd(index),
            leaf.values);
      }
    }
  }

  /** {@code repetitionLevel} is that of the value's first entry in each leaf. */
  private void appendJson(Node node, byte[] data, int start, int end, int repetitionLevel) {
    if (data[start] == 'n') {
      appendLevels(node, repetitionLevel, node.levels.definition() - 1);
      return;
    }
    if (node.children.isEmpty()) {
      appendLevels(node, repetitionLevel, node.levels.definition());
      scalars.parse(node.type, data, start, end, leaves.get(node.firstLeaf).values);
      return;
    }
    JsonCursor member = node.cursor.open(data, start);
    if (node.type.variant() == Type.Variant.ROW) {
      for (Node child : node.children) {
        if (!member.advance()) {
          throw new IllegalArgumentException("a value lacks a field of type " + node.type);
        }
        appendJson(child, data, member.getStart(), member.getEnd(), repetitionLevel);
      }
      return;
    }
    boolean isFirst = true;
    for (; member.advance(); isFirst = false) {
      int level = isFirst ? repetitionLevel : node.levels.repetition() + 1;
      if (!node.type.isList()) {
        appendJson(node.children.getFirst(), data, member.getKeyStart(), member.getKeyEnd(), level);
      }
      appendJson(node.children.getLast(), data, member.getStart(), member.getEnd(), level);
    }
    if (isFirst) {
      appendLevels(node, repetitionLevel, node.levels.definition());
    }
  }

  private void appendLevels(Node node, int repetitionLevel, int definitionLevel) {
    for (int index = node.firstLeaf; index < node.endLeaf; index++) {
      leaves.get(index).writer.appendLevels(repetitionLevel, definitionLevel);
    }
  }

  @Override
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  @Override
  public void finishPage() {
    leaves.forEach(leaf -> leaf.writer.finishPage());
    bufferedBytes = 0;
  }

  @Override
  public void addStatistics(ColumnStatistics statistics) {
    nullCount += statistics.nullCount();
  }

  @Override
  public ColumnStatistics getStatistics() {
    return new ColumnStatistics(field.id(), Value.NULL, Value.NULL, nullCount, 0, null);
  }
}
