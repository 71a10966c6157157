package io.wharf.storage.parquet;

import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the schema elements of one top-level column, with the specification's rules for legacy
 * lists and maps.
 */
final class SchemaReader {
  private final List<SchemaElement> elements;
  private final int columnIndex;
  private final Predicate<ColumnFormat> boundsTest;
  private final boolean writtenByWharf;
  private int position;

  private SchemaReader(
      List<SchemaElement> elements,
      int columnIndex,
      Predicate<ColumnFormat> boundsTest,
      boolean writtenByWharf) {
    this.elements = elements;
    this.columnIndex = columnIndex;
    this.boundsTest = boundsTest;
    this.writtenByWharf = writtenByWharf;
  }

  /**
   * Returns the column whose tree {@code elements} lists in depth-first order.
   *
   * @param boundsTest tells whether the file's bounds of a flat column of that format are usable
   */
  static ParquetColumn readColumn(
      List<SchemaElement> elements,
      int columnIndex,
      Predicate<ColumnFormat> boundsTest,
      boolean writtenByWharf) {
    return new SchemaReader(elements, columnIndex, boundsTest, writtenByWharf)
        .readField(Levels.ROOT);
  }

  private ParquetColumn readField(Levels parent) {
    SchemaElement element = elements.get(position++);
    if (element.getRepetition_type() != FieldRepetitionType.REPEATED) {
      return readValue(
          element,
          parent.addOptional(element.getRepetition_type() != FieldRepetitionType.REQUIRED));
    }
    // A repeated field is a required list of required elements, and its id is the list's.
    SchemaElement item = element.deepCopy();
    item.unsetField_id();
    return createList(element, parent, readValue(item, parent.enterRepeated()));
  }

  private ParquetColumn readValue(SchemaElement element, Levels levels) {
    if (levels.depth() > Type.MAX_NESTING_DEPTH) {
      return createUnsupported(element, levels);
    }
    if (element.getNum_children() == 0) {
      ColumnFormat format = element.isSetType() ? ColumnFormat.find(element, writtenByWharf) : null;
      return format == null
          ? createUnsupported(element, levels)
          : new ParquetColumn(
              element,
              columnIndex,
              levels,
              format,
              !levels.isNested() && boundsTest.test(format),
              format.type(),
              List.of());
    }
    LogicalType logical = Objects.requireNonNullElseGet(element.getLogicalType(), LogicalType::new);
    ConvertedType legacy = element.getConverted_type();
    boolean isMap =
        logical.isSetMAP() || legacy == ConvertedType.MAP || legacy == ConvertedType.MAP_KEY_VALUE;
    if (!isMap && !logical.isSetLIST() && legacy != ConvertedType.LIST) {
      return element.isSetLogicalType()
          ? createUnsupported(element, levels)
          : readStruct(element, levels);
    }
    SchemaElement repeated = elements.get(position++);
    if (element.getNum_children() != 1
        || repeated.getRepetition_type() != FieldRepetitionType.REPEATED) {
      return createUnsupported(element, levels);
    }
    // A map without values is a list of its keys.
    return isMap && repeated.getNum_children() == 2
        ? readMap(element, levels)
        : readList(element, repeated, levels);
  }

  private ParquetColumn readList(SchemaElement list, SchemaElement repeated, Levels levels) {
    boolean isElement =
        repeated.getNum_children() != 1
            || elements.get(position).getRepetition_type() == FieldRepetitionType.REPEATED
            || "array".equals(repeated.getName())
            || (list.getName() + "_tuple").equals(repeated.getName());
    return createList(
        list,
        levels,
        isElement
            ? readValue(repeated, levels.enterRepeated())
            : readField(levels.enterRepeated()));
  }

  private ParquetColumn createList(SchemaElement list, Levels levels, ParquetColumn element) {
    return element.isSupported()
        ? createGroup(list, levels, element.getType().getListType(), List.of(element))
        : createUnsupported(list, levels);
  }

  private ParquetColumn readMap(SchemaElement map, Levels levels) {
    ParquetColumn key = readField(levels.enterRepeated());
    if (!key.isSupported() || key.getType().isNested()) {
      return createUnsupported(map, levels);
    }
    ParquetColumn value = readField(levels.enterRepeated());
    return value.isSupported()
        ? createGroup(map, levels, Type.map(key.getType(), value.getType()), List.of(key, value))
        : createUnsupported(map, levels);
  }

  private ParquetColumn readStruct(SchemaElement struct, Levels levels) {
    List<ParquetColumn> fields = new ArrayList<>();
    Set<String> names = new HashSet<>();
    while (fields.size() < struct.getNum_children()) {
      ParquetColumn field = readField(levels.enterStruct());
      if (!field.isSupported() || !names.add(field.getName())) {
        return createUnsupported(struct, levels);
      }
      fields.add(field);
    }
    Type type =
        Type.row(
            fields.stream()
                .map(field -> new Type.Member(field.getName(), field.getType()))
                .toList());
    return createGroup(struct, levels, type, List.copyOf(fields));
  }

  private ParquetColumn createUnsupported(SchemaElement element, Levels levels) {
    return createGroup(element, levels, null, List.of());
  }

  private ParquetColumn createGroup(
      SchemaElement element, Levels levels, @Nullable Type type, List<ParquetColumn> children) {
    return new ParquetColumn(element, columnIndex, levels, null, false, type, children);
  }
}
