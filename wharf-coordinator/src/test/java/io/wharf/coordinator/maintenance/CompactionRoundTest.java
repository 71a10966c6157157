package io.wharf.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.maintenance.ReclusteringPolicy.Group;
import io.wharf.coordinator.maintenance.ReclusteringPolicy.Layout;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionRoundTest {
  @Test
  void newSmallFilesAlternateWithTheBacklog() {
    AtomicLong clockMillis = new AtomicLong();
    List<Group> backlog =
        LongStream.rangeClosed(1, 5).mapToObj(CompactionRoundTest::createGroup).toList();
    List<Group> current = new ArrayList<>(backlog);
    CompactionRound round =
        new CompactionRound(
            backlog,
            filter ->
                current.stream().filter(group -> filter.test(group.inputs().getFirst())).toList(),
            clockMillis::get,
            2);
    List<Long> fileIds = new ArrayList<>();

    round
        .streamGroups()
        .forEach(
            group -> {
              fileIds.add(group.inputs().getFirst().file().id());
              current.add(createGroup(100 + clockMillis.incrementAndGet()));
            });

    assertThat(fileIds).containsExactly(1L, 2L, 101L, 3L, 102L, 4L, 103L, 5L);
  }

  private static Group createGroup(long id) {
    return new Group(
        List.of(
            FileVersion.ofNewFile(
                new DataFile(
                    id,
                    "file",
                    1,
                    100,
                    0,
                    List.of(),
                    List.of(),
                    List.of(),
                    null,
                    null,
                    /* sortFieldIds= */ null))),
        Layout.KEPT);
  }
}
