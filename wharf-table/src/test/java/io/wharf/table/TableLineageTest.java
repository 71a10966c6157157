package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TableLineageTest {
  @Test
  void removesOnlyEventsUpToItsNewStart() {
    Name source = new Name("public", "source");
    Name target = new Name("public", "target");
    TableLineage lineage = TableLineage.createEmpty(0).addEvent(Event.ofCopy(source, target), 1);
    for (int sequence = 1; sequence <= TableLineage.MAX_EVENT_COUNT / 2; sequence++) {
      Name staging = new Name("public", "staging" + sequence);
      lineage =
          lineage
              .addEvent(Event.ofCopy(source, staging), 1)
              .addEvent(Event.of(staging, Kind.REMOVAL), sequence);
    }

    TableLineage reduced = lineage.removeOldestEvents(Set.of(source, target));

    Name firstKept = new Name("public", "staging" + (reduced.startSequence() + 1));
    Name lastRemoved = new Name("public", "staging" + reduced.startSequence());
    assertThat(reduced.sequencesByEvent())
        .hasSizeLessThanOrEqualTo(TableLineage.MAX_EVENT_COUNT / 2)
        .containsKeys(
            Event.ofCopy(source, target),
            Event.ofCopy(source, firstKept),
            Event.of(firstKept, Kind.REMOVAL))
        .doesNotContainKeys(Event.ofCopy(source, lastRemoved), Event.of(lastRemoved, Kind.REMOVAL));
  }
}
