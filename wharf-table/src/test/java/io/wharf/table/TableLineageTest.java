package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.ColumnLineage.Edge;
import io.wharf.table.ColumnSources.Source;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableLineageTest {
  @Test
  void removedColumnsCountAsCopiesFromEveryColumn() {
    Name source = new Name("public", "source");
    Name dropped = new Name("public", "dropped");
    Name live = new Name("public", "live");
    List<ColumnCopy> manyCopies =
        IntStream.range(0, ColumnLineage.MAX_COPY_COUNT)
            .mapToObj(index -> new ColumnCopy("a", "c" + index, false, true))
            .toList();
    TableLineage lineage =
        TableLineage.createEmpty(0)
            .addEvent(Event.ofCopy(source, live), 1)
            .addEvent(Event.ofCopy(source, dropped), 2)
            .addEvent(Event.of(dropped, Kind.REMOVAL), 3)
            .withColumns(
                ColumnLineage.EMPTY
                    .addCopies(new Edge(source, live), manyCopies.subList(0, 1), 1)
                    .addCopies(new Edge(source, dropped), manyCopies, 2));

    TableLineage reduced = lineage.removeOldestColumns(Set.of(source, live), 4);

    Source anyColumn = new Source(source, ColumnSources.ANY_COLUMN, false, true);
    assertThat(reduced.columns().copyCount()).isEqualTo(2);
    assertThat(new ColumnSources(reduced, 3, _ -> true).findSources(dropped, List.of("c0")))
        .contains(new Source(source, ColumnSources.ANY_COLUMN, false, false))
        .doesNotContain(anyColumn);
    assertThat(new ColumnSources(reduced, 3, _ -> true).findSources(live, List.of("c0")))
        .contains(new Source(source, "a", false, true))
        .hasSize(2);
    assertThat(new ColumnSources(reduced, 2, _ -> true).findSources(live, List.of("c0")))
        .contains(anyColumn);
  }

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
