package io.wharf.table;

import io.wharf.table.TableLineage.Event;
import io.wharf.table.format.CopyRowsCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/** The form of {@link TableLineage} in a checkpoint. */
final class TableLineageCodec {
  private TableLineageCodec() {}

  static Stored.Checkpoint.Lineage encode(TableLineage lineage) {
    Stored.Checkpoint.Lineage.Builder stored =
        Stored.Checkpoint.Lineage.newBuilder()
            .setStartSequence(lineage.startSequence())
            .setHasAllLoads(true)
            .setUntracedSequence(lineage.columns().untracedSequence());
    lineage
        .columns()
        .copiesByEdge()
        .forEach(
            (edge, sequences) -> {
              Stored.Checkpoint.Lineage.Edge.Builder storedEdge =
                  stored
                      .addEdgesBuilder()
                      .setSchemaName(edge.source().schemaName())
                      .setName(edge.source().name())
                      .setTargetSchemaName(edge.target().schemaName())
                      .setTargetName(edge.target().name());
              new TreeMap<>(sequences)
                  .forEach(
                      (copy, sequence) ->
                          storedEdge.addCopies(CopyRowsCodec.encodeColumn(copy, sequence)));
            });
    lineage
        .sequencesByEvent()
        .forEach(
            (event, sequence) ->
                stored
                    .addEventsBuilder()
                    .setKind(event.kind().name())
                    .setSchemaName(event.name().schemaName())
                    .setName(event.name().name())
                    .setTargetSchemaName(event.target().schemaName())
                    .setTargetName(event.target().name())
                    .setDomainId(event.domainId())
                    .setKeyName(event.keyName())
                    .setSequence(sequence));
    return stored.build();
  }

  static TableLineage decode(Stored.Checkpoint checkpoint) {
    if (!checkpoint.hasLineage()) {
      return TableLineage.createEmpty(TableLineage.NOT_STARTED);
    }
    TableLineage lineage =
        TableLineage.createEmpty(checkpoint.getLineage().getStartSequence())
            .withColumns(decodeColumns(checkpoint));
    for (Stored.Checkpoint.Lineage.Event stored : checkpoint.getLineage().getEventsList()) {
      Event event =
          new Event(
              new Name(stored.getSchemaName(), stored.getName()),
              TableLineage.Kind.valueOf(stored.getKind()),
              new Name(stored.getTargetSchemaName(), stored.getTargetName()),
              stored.getDomainId(),
              stored.getKeyName());
      lineage = lineage.addEvent(event, stored.getSequence());
    }
    return checkpoint.getLineage().getHasAllLoads()
        ? lineage
        : addUnknownLoads(lineage, checkpoint);
  }

  private static ColumnLineage decodeColumns(Stored.Checkpoint checkpoint) {
    Stored.Checkpoint.Lineage lineage = checkpoint.getLineage();
    ColumnLineage columns =
        new ColumnLineage(
            lineage.hasUntracedSequence()
                ? lineage.getUntracedSequence()
                : checkpoint.getSequence(),
            TreePMap.empty(),
            0);
    for (Stored.Checkpoint.Lineage.Edge stored : lineage.getEdgesList()) {
      columns =
          columns.putEdge(
              new ColumnLineage.Edge(
                  new Name(stored.getSchemaName(), stored.getName()),
                  new Name(stored.getTargetSchemaName(), stored.getTargetName())),
              stored.getCopiesList().stream()
                  .collect(
                      Collectors.toMap(
                          CopyRowsCodec::decodeColumn, Stored.ColumnCopy::getSequence)));
    }
    return columns;
  }

  /** Any table that the checkpoint names may have had a load just before it. */
  private static TableLineage addUnknownLoads(TableLineage lineage, Stored.Checkpoint checkpoint) {
    if (lineage.startSequence() == TableLineage.NOT_STARTED) {
      return lineage;
    }
    TableLineage complete = lineage;
    for (Map.Entry<Event, Long> event : lineage.sequencesByEvent().entrySet()) {
      complete =
          complete.addEvent(
              Event.of(event.getKey().name(), TableLineage.Kind.LOAD), event.getValue());
    }
    for (Stored.Checkpoint.Table table : checkpoint.getTablesList()) {
      Name name =
          TableLineage.getName(
              table.getDefinition().getSchemaName(), table.getDefinition().getName());
      complete =
          complete.addEvent(Event.of(name, TableLineage.Kind.LOAD), checkpoint.getSequence());
    }
    return complete;
  }
}
