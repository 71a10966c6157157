package io.wharf.table.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.DroppedTables;
import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyRemovalsTest {
  @Test
  void postponesOnlyRemovalsAndKeepsEachCopy() {
    List<ResidualCopy> copies =
        IntStream.range(0, 120_000)
            .mapToObj(index -> new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, "/" + index))
            .toList();
    Change addition = new Change.AddResidualCopies(7, 1, copies.subList(0, 1));

    List<List<Change>> commits =
        CopyRemovals.splitIntoCommits(List.of(createRemoval(copies), addition));

    assertThat(commits)
        .isEqualTo(
            List.of(
                List.of(createRemoval(copies.subList(0, 50_000)), addition),
                List.of(createRemoval(copies.subList(50_000, 100_000))),
                List.of(createRemoval(copies.subList(100_000, 120_000)))));
  }

  @Test
  void commitsManyDroppedTablesBeforeTheOtherChanges() {
    List<Change> additions =
        IntStream.range(0, 60_000)
            .<Change>mapToObj(
                id -> new DroppedTables.Entry(id, "public", "t", "", 1, 0).describeAsCopy(1))
            .toList();
    Change removal = createRemoval(List.of());

    assertThat(
            CopyRemovals.splitAdditions(
                Stream.concat(Stream.of(removal), additions.stream()).toList()))
        .isEqualTo(
            List.of(
                additions.subList(0, 50_000), additions.subList(50_000, 60_000), List.of(removal)));
    assertThat(CopyRemovals.splitAdditions(List.of(removal, additions.getFirst())))
        .containsExactly(List.of(removal, additions.getFirst()));
  }

  private static Change createRemoval(List<ResidualCopy> copies) {
    return new Change.RemoveResidualCopies(7, 2, copies);
  }
}
