package io.wharf.table.format;

import static io.wharf.table.format.ValueCodec.convertAll;

import com.google.protobuf.ByteString;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.schema.ViewDefinition;
import io.wharf.statistics.Domain;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored form of tables, views and reservations. */
public final class DefinitionCodec {
  private DefinitionCodec() {}

  public static Stored.TableDefinition encodeTable(TableDefinition table) {
    List<Stored.PartitionSpec> specs =
        convertAll(table.partitionSpecs().specs(), DefinitionCodec::encodeSpec);
    return Stored.TableDefinition.newBuilder()
        .setId(table.id())
        .setSchemaName(table.schemaName())
        .setName(table.name())
        .setSchemaVersion(table.schemaVersion())
        .addAllFields(convertAll(table.fields(), DefinitionCodec::encodeField))
        .setLastFieldId(table.lastFieldId())
        .addAllPartitioning(specs.getFirst().getFieldsList())
        .addAllLaterPartitionSpecs(specs.subList(1, specs.size()))
        .setCurrentPartitionSpecId(table.partitionSpecs().currentId())
        .addAllSortFieldIds(table.sortFieldIds())
        .addAllIndexFieldIds(table.indexFieldIds())
        .putAllProperties(new TreeMap<>(table.properties()))
        .setFormerNamesRecorded(true)
        .build();
  }

  public static TableDefinition decodeTable(Stored.TableDefinition table) {
    return new TableDefinition(
        table.getId(),
        table.getSchemaName(),
        table.getName(),
        table.getSchemaVersion(),
        convertAll(
            table.getFieldsList(),
            field ->
                new Field(
                    field.getId(),
                    field.getName(),
                    ValueCodec.decodeType(field.getType()),
                    field.getNullable(),
                    field.hasDefaultExpression() ? field.getDefaultExpression() : null,
                    field.hasInitialDefault()
                        ? ValueCodec.decodeValue(field.getInitialDefault())
                        : Value.NULL,
                    List.copyOf(field.getNestedIdsList()),
                    List.of())),
        table.getLastFieldId(),
        decodeSpecs(table),
        List.copyOf(table.getSortFieldIdsList()),
        List.copyOf(table.getIndexFieldIdsList()),
        decodeProperties(table));
  }

  /** A table in its first schema version has had no rename. */
  private static Map<String, String> decodeProperties(Stored.TableDefinition table) {
    Map<String, String> properties = new HashMap<>(table.getPropertiesMap());
    if (!table.getFormerNamesRecorded() && table.getSchemaVersion() > 1) {
      properties.put(TableProperty.UNKNOWN_FORMER_NAMES.name(), "true");
    }
    return Map.copyOf(properties);
  }

  public static Stored.ViewDefinition encodeView(ViewDefinition view) {
    return Stored.ViewDefinition.newBuilder()
        .setSchemaName(view.schemaName())
        .setName(view.name())
        .addAllColumnNames(view.columnNames())
        .setQueryText(view.queryText())
        .setDialectVersion(view.dialectVersion())
        .setMaterializedTimeZone(Objects.toString(view.materializedTimeZone(), ""))
        .setSourcesRecorded(view.sources() != null)
        .addAllSources(
            view.sources() == null
                ? List.of()
                : convertAll(
                    view.sources(),
                    source ->
                        Stored.ViewDefinition.Source.newBuilder()
                            .setOffset(source.offset())
                            .addAllColumnNames(source.columnNames())
                            .addAllColumnTypes(
                                convertAll(source.columnTypes(), ValueCodec::encodeType))
                            .setTableId(source.tableId())
                            .addAllFieldIds(source.fieldIds())
                            .build()))
        .build();
  }

  public static ViewDefinition decodeView(Stored.ViewDefinition view) {
    return new ViewDefinition(
        view.getSchemaName(),
        view.getName(),
        List.copyOf(view.getColumnNamesList()),
        view.getQueryText(),
        view.getSourcesRecorded()
            ? convertAll(
                view.getSourcesList(),
                source ->
                    new ViewDefinition.Source(
                        source.getOffset(),
                        List.copyOf(source.getColumnNamesList()),
                        convertAll(source.getColumnTypesList(), ValueCodec::decodeType),
                        source.getTableId(),
                        List.copyOf(source.getFieldIdsList())))
            : null,
        view.getDialectVersion(),
        view.getMaterializedTimeZone().isEmpty()
            ? null
            : ZoneId.of(view.getMaterializedTimeZone()));
  }

  public static Stored.Reservation encodeReservation(Reservation reservation) {
    return Stored.Reservation.newBuilder()
        .setOwnerId(ValueCodec.encodeUuid(reservation.ownerId()))
        .setStartSequence(reservation.startSequence())
        .addAllTargetTableIds(reservation.targetTableIds())
        .addAllReads(convertAll(reservation.reads(), DefinitionCodec::encodeRead))
        .setAdmitsNewRows(reservation.admitsNewRows())
        .build();
  }

  public static Reservation decodeReservation(Stored.Reservation reservation) {
    return new Reservation(
        ValueCodec.decodeUuid(reservation.getOwnerId()),
        reservation.getStartSequence(),
        List.copyOf(reservation.getTargetTableIdsList()),
        convertAll(reservation.getReadsList(), DefinitionCodec::decodeRead),
        reservation.getAdmitsNewRows());
  }

  private static Stored.PartitionSpec encodeSpec(List<PartitionField> spec) {
    return Stored.PartitionSpec.newBuilder()
        .addAllFields(
            convertAll(
                spec,
                field ->
                    Stored.PartitionField.newBuilder()
                        .setFieldId(field.fieldId())
                        .setTransform(field.transform().name())
                        .setBucketCount(field.bucketCount())
                        .build()))
        .build();
  }

  private static PartitionSpecs decodeSpecs(Stored.TableDefinition table) {
    return new PartitionSpecs(
        Stream.concat(
                Stream.of(table.getPartitioningList()),
                table.getLaterPartitionSpecsList().stream()
                    .map(Stored.PartitionSpec::getFieldsList))
            .map(fields -> convertAll(fields, DefinitionCodec::decodePartitionField))
            .toList(),
        table.getCurrentPartitionSpecId());
  }

  private static PartitionField decodePartitionField(Stored.PartitionField field) {
    return new PartitionField(
        field.getFieldId(),
        PartitionField.Transform.valueOf(field.getTransform()),
        field.getBucketCount());
  }

  private static Stored.Field encodeField(Field field) {
    Stored.Field.Builder stored =
        Stored.Field.newBuilder()
            .setId(field.id())
            .setName(field.name())
            .setType(ValueCodec.encodeType(field.type()))
            .setNullable(field.nullable())
            .addAllNestedIds(field.nestedIds());
    if (!field.initialDefault().isNull()) {
      stored.setInitialDefault(ValueCodec.encodeValue(field.initialDefault()));
    }
    if (field.defaultExpression() != null) {
      stored.setDefaultExpression(field.defaultExpression());
    }
    return stored.build();
  }

  private static Stored.ScanRead encodeRead(ScanRead read) {
    return Stored.ScanRead.newBuilder()
        .setTableId(read.tableId())
        .setSchemaVersion(read.schemaVersion())
        .addAllDomains(
            convertAll(
                new TreeMap<>(read.domains()).entrySet(),
                entry -> encodeDomain(entry.getKey(), entry.getValue())))
        .setPredicate(ByteString.copyFrom(read.predicate()))
        .addAllObjectNames(read.objectNames())
        .build();
  }

  private static ScanRead decodeRead(Stored.ScanRead read) {
    return new ScanRead(
        read.getTableId(),
        read.getSchemaVersion(),
        read.getDomainsList().stream()
            .collect(Collectors.toMap(Stored.Domain::getFieldId, DefinitionCodec::decodeDomain)),
        read.getPredicate().toByteArray(),
        List.copyOf(read.getObjectNamesList()),
        false,
        Map.of(),
        null);
  }

  private static Stored.Domain encodeDomain(int fieldId, Domain domain) {
    return Stored.Domain.newBuilder()
        .setFieldId(fieldId)
        .setType(ValueCodec.encodeType(domain.type()))
        .addAllRanges(
            convertAll(
                domain.ranges(),
                range ->
                    Stored.Domain.Range.newBuilder()
                        .setLow(ValueCodec.encodeValue(range.low()))
                        .setLowInclusive(range.lowInclusive())
                        .setHigh(ValueCodec.encodeValue(range.high()))
                        .setHighInclusive(range.highInclusive())
                        .build()))
        .setNullAllowed(domain.nullAllowed())
        .build();
  }

  private static Domain decodeDomain(Stored.Domain domain) {
    return new Domain(
        ValueCodec.decodeType(domain.getType()),
        convertAll(
            domain.getRangesList(),
            range ->
                new Domain.Range(
                    ValueCodec.decodeValue(range.getLow()),
                    range.getLowInclusive(),
                    ValueCodec.decodeValue(range.getHigh()),
                    range.getHighInclusive())),
        domain.getNullAllowed());
  }
}
