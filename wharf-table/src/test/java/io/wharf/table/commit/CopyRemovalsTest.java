package io.wharf.table.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import java.util.List;
import java.util.stream.IntStream;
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

  private static Change createRemoval(List<ResidualCopy> copies) {
    return new Change.RemoveResidualCopies(7, 2, copies);
  }
}
