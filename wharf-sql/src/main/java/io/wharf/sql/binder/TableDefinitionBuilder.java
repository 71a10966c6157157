package io.wharf.sql.binder;

import static io.wharf.schema.FieldNames.LATER_HOLDERS_PREFIX;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.DigestIds;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionField.Transform;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.ReplacedFields;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableIndex;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableProperty;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.DecimalWidths;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the next definition of a table, and keeps it valid after every change. */
final class TableDefinitionBuilder {
  /** Without {@code _row_id}, so that a table can store the result of {@code table_changes}. */
  private static final Set<String> SYSTEM_COLUMN_NAMES =
      Stream.of(Field.LAST_UPDATED_SEQUENCE, Field.FILE_ID, Field.POSITION)
          .map(Field::name)
          .collect(Collectors.toUnmodifiableSet());

  private static final Set<TypeKind> PERIODIC_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final TableDefinition previous;
  private final List<Field> fields;
  private final Map<String, String> properties;
  private String name;
  private int lastFieldId;
  private List<PartitionField> partitioning;
  private List<Integer> sortFieldIds;
  private List<Integer> indexFieldIds;

  TableDefinitionBuilder(TableDefinition previous) {
    this.previous = previous;
    this.fields = new ArrayList<>(previous.fields());
    this.properties = new HashMap<>(previous.properties());
    this.name = previous.name();
    this.lastFieldId = previous.lastFieldId();
    this.partitioning = previous.partitioning();
    this.sortFieldIds = previous.sortFieldIds();
    this.indexFieldIds = previous.indexFieldIds();
  }

  /** Starts a new table, whose first definition has the schema version 1. */
  TableDefinitionBuilder(long tableId, String schemaName, String name) {
    this(
        new TableDefinition(
            tableId,
            schemaName,
            name,
            0,
            List.of(),
            0,
            PartitionSpecs.UNPARTITIONED,
            List.of(),
            List.of(),
            Map.of()));
  }

  TableDefinition build() {
    if (previous.schemaVersion() == 0) {
      ReplacedFields.recordInitialFields(properties, lastFieldId);
    }
    return new TableDefinition(
        previous.id(),
        previous.schemaName(),
        name,
        previous.schemaVersion() + 1,
        List.copyOf(fields),
        lastFieldId,
        previous.fields().isEmpty()
            ? PartitionSpecs.of(partitioning)
            : previous.partitionSpecs().withCurrent(partitioning),
        sortFieldIds,
        indexFieldIds,
        Map.copyOf(properties));
  }

  boolean hasColumn(String columnName) {
    return fields.stream().anyMatch(field -> field.name().equals(columnName));
  }

  Field resolveField(String columnName) {
    return build().resolveField(columnName);
  }

  void putProperties(Map<String, String> added) {
    properties.putAll(added);
  }

  void rename(String newName) {
    name = newName;
  }

  void addColumn(String columnName, Type type, boolean nullable) {
    checkNameAvailable(columnName);
    ReplacedFields.takeName(properties, lastFieldId + 1, columnName, fields);
    fields.add(Field.create(lastFieldId + 1, columnName, type, nullable));
    lastFieldId += 1 + type.countDescendants();
    SelectBinder.checkColumnCount(fields.size());
    properties.putAll(new DigestIds(build()).describeAddedId(fields.getLast()));
  }

  void dropColumn(String columnName) {
    Field field = resolveField(columnName);
    // Files with this name now mean the dropped column, or one that had the name earlier.
    String holderId = properties.remove(FieldNames.FORMER_NAME_PREFIX + columnName);
    properties.remove(LATER_HOLDERS_PREFIX + columnName);
    if (fields.stream()
        .anyMatch(
            holder -> !holder.equals(field) && String.valueOf(holder.id()).equals(holderId))) {
      properties.put(TableProperty.UNKNOWN_FORMER_NAMES.name(), "true");
    }
    if (TableKeys.getUniqueKey(build()).contains(field)
        || field.equals(TableKeys.findEraseKey(build()))
        || sortFieldIds.contains(field.id())
        || indexFieldIds.contains(field.id())
        || partitioning.stream().anyMatch(partition -> partition.fieldId() == field.id())) {
      throw WharfException.format(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop column \"%s\" because partitioning, sorted_by, index_columns, unique_key or erase_key uses it",
          columnName);
    }
    if (fields.size() == 1) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot drop the only column of table \"%s\"", name);
    }
    fields.remove(field);
    ReplacedFields.vacateName(properties, field, true);
    // A former name of the dropped column passes to the next column that had it.
    for (String key : List.copyOf(properties.keySet())) {
      if (key.startsWith(LATER_HOLDERS_PREFIX)) {
        String formerName = key.substring(LATER_HOLDERS_PREFIX.length());
        Pattern.compile(",")
            .splitAsStream(requireNonNull(properties.remove(key)))
            .mapToInt(Integer::parseInt)
            .filter(id -> fields.stream().anyMatch(holder -> holder.id() == id))
            .forEachOrdered(id -> addFormerName(formerName, id));
      }
    }
  }

  void renameColumn(String columnName, String newName) {
    Field field = resolveField(columnName);
    checkNameAvailable(newName);
    addFormerName(columnName, field.id());
    ReplacedFields.vacateName(properties, field, false);
    ReplacedFields.takeName(properties, field.id(), newName, fields);
    replaceField(field, newName, field.nullable(), field.defaultExpression());
  }

  void addFormerName(String formerName, int fieldId) {
    // A name keeps its first meaning while that column exists.
    String key = FieldNames.FORMER_NAME_PREFIX + formerName;
    if (fields.stream()
        .noneMatch(field -> String.valueOf(field.id()).equals(properties.get(key)))) {
      properties.put(key, String.valueOf(fieldId));
    } else if (!String.valueOf(fieldId).equals(properties.get(key))) {
      properties.merge(
          LATER_HOLDERS_PREFIX + formerName, String.valueOf(fieldId), (ids, id) -> ids + "," + id);
    }
  }

  void dropNotNull(String columnName) {
    Field field = resolveField(columnName);
    if (TableIndex.listDeclared(build()).stream()
        .anyMatch(
            index ->
                index.kind() == TableIndex.Kind.PRIMARY_KEY
                    && index.fieldIds().contains(field.id()))) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION, "column \"%s\" is in a primary key", columnName);
    }
    replaceField(field, columnName, true, field.defaultExpression());
  }

  void setNotNull(String columnName) {
    Field field = resolveField(columnName);
    fields.set(fields.indexOf(field), field.withNullable(false));
  }

  void setInitialDefault(Field field, Value value) {
    replaceType(field, field.type(), value);
  }

  void widenType(Field field, Type type) {
    // The partition values of existing files have the representation of the old type.
    PartitionField identity = new PartitionField(field.id(), Transform.IDENTITY, 0);
    if (type.getPhysicalType() != field.type().getPhysicalType()
        && previous.partitionSpecs().specs().stream().anyMatch(spec -> spec.contains(identity))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot widen column \"%s\" beyond %d digits, because it is or was a partition column",
          field.name(),
          Type.MAX_LONG_DECIMAL_PRECISION);
    }
    replaceType(
        field, type, DecimalWidths.convertValue(field.initialDefault(), type.getPhysicalType()));
  }

  private void replaceType(Field field, Type type, Value initialDefault) {
    fields.set(
        fields.indexOf(field),
        new Field(
            field.id(),
            field.name(),
            type,
            field.nullable(),
            field.defaultExpression(),
            initialDefault,
            field.nestedIds(),
            List.of()));
  }

  /** Sets the default of {@code field} to the SQL {@code text}, or to NULL if that is null. */
  void setDefault(Field field, @Nullable String text) {
    replaceField(field, field.name(), field.nullable(), text);
  }

  void setOption(String option, String value) {
    switch (option) {
      case "partitioning" ->
          partitioning = parseEntries(option, value, this::resolvePartitionField);
      case "sorted_by" -> sortFieldIds = parseEntries(option, value, this::resolveFieldId);
      case "index_columns" -> {
        indexFieldIds = parseEntries(option, value, this::resolveFieldId);
        removeIndexNames(
            index -> !index.kind().isUnique() && !indexFieldIds.containsAll(index.fieldIds()));
      }
      case "unique_key" -> setUniqueKey(parseEntries(option, value, this::resolveFieldId));
      case "erase_key" -> setEraseKey(parseEntries(option, value, this::resolveFieldId));
      default -> {
        TableProperty<?> property =
            TableProperty.ALL.stream()
                .filter(candidate -> candidate.name().equals(option))
                .findFirst()
                .orElseThrow(
                    () ->
                        WharfException.format(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "unrecognized table option \"%s\"",
                            option));
        properties.put(option, String.valueOf(property.parse(value)));
        if (property.equals(TableProperty.PUBLICATION_RETENTION_SECONDS)
            && Integer.parseInt(value) > TableProperty.MAX_PUBLICATION_RETENTION_SECONDS) {
          throw WharfException.format(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value \"%s\" for table option \"%s\": the limit is %d",
              value,
              option,
              TableProperty.MAX_PUBLICATION_RETENTION_SECONDS);
        }
      }
    }
  }

  /** Copies the keys of {@code source}, whose columns this table has, and what looks them up. */
  void copyKeys(TableDefinition source) {
    Function<Integer, Integer> mapFieldId = id -> resolveField(source.getField(id).name()).id();
    partitioning =
        Lists.mapAll(
            source.partitioning(),
            field ->
                new PartitionField(
                    mapFieldId.apply(field.fieldId()), field.transform(), field.bucketCount()));
    sortFieldIds = Lists.mapAll(source.sortFieldIds(), mapFieldId);
    indexFieldIds = Lists.mapAll(source.indexFieldIds(), mapFieldId);
    setUniqueKey(
        Lists.mapAll(TableKeys.getUniqueKey(source), field -> mapFieldId.apply(field.id())));
    Field eraseKey = TableKeys.findEraseKey(source);
    if (eraseKey != null) {
      setEraseKey(List.of(mapFieldId.apply(eraseKey.id())));
      copyEraseSecret(source);
      TableProperty<?> deadline = TableProperty.PURGE_DEADLINE_DAYS;
      setOption(deadline.name(), String.valueOf(source.getProperty(deadline)));
    }
  }

  void markCreatedFromQuery() {
    properties.put(FieldNames.CREATED_FROM_QUERY, "true");
  }

  /** Records that this table has the columns of {@code source}, and copies their former names. */
  void setLikeSource(TableDefinition source) {
    properties.put(TableDefinition.LIKE_SOURCE_ID, String.valueOf(source.id()));
    properties.putAll(
        new DigestIds(source).describeCopiedIds(field -> resolveField(field.name()).id()));
    FieldNames names = new FieldNames(source);
    names
        .getFieldsByFormerName()
        .forEach((formerName, field) -> addFormerName(formerName, resolveField(field.name()).id()));
    names
        .describeCopiedNames()
        .ifPresent(
            unknown ->
                properties.put(TableProperty.UNKNOWN_FORMER_NAMES.name(), unknown.toString()));
    if (names.hasUnknownFormerNames() && !names.mayHaveUnrecordedRenames()) {
      properties.put(FieldNames.PRESUMED_COPY, "true");
    }
  }

  void setMembership(String domainName, List<TombstoneSet> sets, boolean isCopy) {
    EraseDomains.putMembership(properties, domainName, sets, isCopy);
  }

  void copyEraseSecret(TableDefinition source) {
    properties.put(
        TableKeys.ERASE_SECRET, requireNonNull(source.properties().get(TableKeys.ERASE_SECRET)));
  }

  /** Replaces all indexes, and sets {@code unique_key} and {@code index_columns} to match. */
  void setIndexes(List<TableIndex> indexes, List<Integer> newIndexFieldIds) {
    removeIndexNames(_ -> true);
    setUniqueKey(
        indexes.stream()
            .filter(index -> index.kind().isUnique())
            .map(TableIndex::fieldIds)
            .findFirst()
            .orElse(List.of()));
    indexes.forEach(index -> properties.put(index.getPropertyName(), index.formatPropertyValue()));
    indexFieldIds = newIndexFieldIds;
  }

  private void removeIndexNames(Predicate<TableIndex> filter) {
    TableIndex.listDeclared(build()).stream()
        .filter(filter)
        .forEach(index -> properties.remove(index.getPropertyName()));
  }

  private void setUniqueKey(List<Integer> fieldIds) {
    removeIndexNames(
        index ->
            index.kind().isUnique() && !Set.copyOf(index.fieldIds()).equals(Set.copyOf(fieldIds)));
    properties.put(
        TableKeys.UNIQUE_FIELD_IDS,
        fieldIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  void setEraseKey(List<Integer> fieldIds) {
    Field existing = TableKeys.findEraseKey(build());
    if (existing != null && !fieldIds.equals(List.of(existing.id()))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the erase_key of table \"%s\" cannot be changed, because its tombstones depend on it",
          name);
    }
    if (fieldIds.size() != 1) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table option \"erase_key\" must name exactly one column");
    }
    Field field = build().getField(fieldIds.getFirst());
    if (!TableKeys.isKeyType(field.type())) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "erase_key column \"%s\" is of type %s, not an integer, a string or a uuid",
          field.name(),
          field.type());
    }
    properties.put(TableKeys.ERASE_FIELD_ID, String.valueOf(field.id()));
    properties.putIfAbsent(TableKeys.ERASE_SECRET, UUID.randomUUID().toString());
  }

  private void replaceField(
      Field field, String columnName, boolean nullable, @Nullable String defaultText) {
    fields.set(
        fields.indexOf(field),
        new Field(
            field.id(),
            columnName,
            field.type(),
            nullable,
            defaultText,
            field.initialDefault(),
            field.nestedIds(),
            List.of()));
  }

  private void checkNameAvailable(String columnName) {
    if (hasColumn(columnName) || SYSTEM_COLUMN_NAMES.contains(columnName)) {
      throw WharfException.format(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists",
          columnName,
          name);
    }
  }

  private static <T> List<T> parseEntries(String option, String value, Function<Expr, T> resolver) {
    try {
      List<T> entries =
          value.isBlank() ? List.of() : Lists.mapAll(Parser.parseExpressions(value), resolver);
      if (Set.copyOf(entries).size() < entries.size()) {
        throw new WharfException(SqlState.DUPLICATE_COLUMN, "an entry is repeated");
      }
      return List.copyOf(entries);
    } catch (WharfException e) {
      throw new WharfException(
          e.getSqlState() == SqlState.SYNTAX_ERROR
              ? SqlState.INVALID_PARAMETER_VALUE
              : e.getSqlState(),
          "invalid value \"%s\" for table option \"%s\": %s"
              .formatted(value, option, e.getMessage()),
          e);
    }
  }

  int resolveKeyFieldId(String columnName) {
    Field field = resolveField(columnName);
    if (field.type().isArray() || field.type().isJson()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"%s\" is of type %s, which cannot be a key",
          field.name(),
          field.type());
    }
    return field.id();
  }

  private int resolveFieldId(Expr entry) {
    if (entry instanceof Expr.ColumnReference column && column.qualifiers().isEmpty()) {
      return resolveKeyFieldId(column.name());
    }
    throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "expected a column name");
  }

  private PartitionField resolvePartitionField(Expr entry) {
    if (!(entry instanceof Expr.FunctionCall call)) {
      return new PartitionField(resolveFieldId(entry), Transform.IDENTITY, 0);
    }
    if (call.name().equals("bucket") && call.arguments().size() == 2) {
      return resolveBucket(call.arguments());
    }
    if (!call.name().matches("hour|day|month|year") || call.arguments().size() != 1) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected hour(column), day(column), month(column), year(column) or bucket(column, count)");
    }
    Field field = build().getField(resolveFieldId(call.arguments().getFirst()));
    if (!PERIODIC_KINDS.contains(field.type().kind())) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s, not a date or a timestamp",
          field.name(),
          field.type());
    }
    if (call.name().equals("hour") && field.type().kind() == TypeKind.DATE) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type date, not a timestamp",
          field.name());
    }
    return new PartitionField(
        field.id(), Transform.valueOf(call.name().toUpperCase(Locale.ROOT)), 0);
  }

  /** Accepts Trino's order of the arguments, and Spark's, in which the count is first. */
  private PartitionField resolveBucket(List<Expr> arguments) {
    List<Expr> ordered =
        arguments.getFirst() instanceof Expr.ColumnReference ? arguments : arguments.reversed();
    Field field = build().getField(resolveFieldId(ordered.getFirst()));
    if (!PartitionField.supportsBuckets(field.type())) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s, which has no bucket transform",
          field.name(),
          field.type());
    }
    if (!(ordered.getLast() instanceof Expr.Literal count)
        || count.kind() != Expr.LiteralKind.NUMBER
        || !count.text().matches("[1-9][0-9]{0,8}")) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the bucket count must be an integer from 1 to 999999999");
    }
    return new PartitionField(field.id(), Transform.BUCKET, Integer.parseInt(count.text()));
  }
}
