package io.wharf.table;

import io.wharf.table.TableLineage.Event;
import io.wharf.table.format.Stored;
import io.wharf.table.model.ErasureGuard.Name;

/** The form of {@link TableLineage} in a checkpoint. */
final class TableLineageCodec {
  private TableLineageCodec() {}

  static Stored.Checkpoint.Lineage encode(TableLineage lineage) {
    Stored.Checkpoint.Lineage.Builder stored =
        Stored.Checkpoint.Lineage.newBuilder().setStartSequence(lineage.startSequence());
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
                    .setSequence(sequence));
    return stored.build();
  }

  static TableLineage decode(Stored.Checkpoint checkpoint) {
    if (!checkpoint.hasLineage()) {
      return TableLineage.createEmpty(TableLineage.NOT_STARTED);
    }
    TableLineage lineage = TableLineage.createEmpty(checkpoint.getLineage().getStartSequence());
    for (Stored.Checkpoint.Lineage.Event stored : checkpoint.getLineage().getEventsList()) {
      Event event =
          new Event(
              new Name(stored.getSchemaName(), stored.getName()),
              TableLineage.Kind.valueOf(stored.getKind()),
              new Name(stored.getTargetSchemaName(), stored.getTargetName()),
              stored.getDomainId());
      lineage = lineage.addEvent(event, stored.getSequence());
    }
    return lineage;
  }
}
