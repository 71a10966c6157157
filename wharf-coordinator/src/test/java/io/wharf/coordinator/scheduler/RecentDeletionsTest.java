package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.task.FileList;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RecentDeletionsTest {
  private static final DataFile FILE =
      new DataFile(
          1,
          "file",
          500_000,
          100,
          0,
          List.of(),
          List.of(),
          List.of(),
          null,
          null,
          /* sortFieldIds= */ null);

  @Test
  void addedPositionsCompleteTheKnownVersionInAnyOrder() {
    SplittableRandom random = new SplittableRandom(1);
    RecentDeletions deletions = new RecentDeletions();
    RoaringBitmap positions = RoaringBitmap.bitmapOfRange(0, 20);
    List<DeletionVector> history = new ArrayList<>();
    DeletionVector latest = DeletionVector.of(positions.clone());
    int deltaCount = 0;
    for (int round = 0; round < 500; round++) {
      int position = random.nextInt(FILE.rowCount());
      if (positions.checkedAdd(position)) {
        latest = latest.addPositionDeletes(DeletionVector.of(RoaringBitmap.bitmapOf(position)));
      }
      history.add(round % 7 == 0 ? DeletionVector.of(positions.clone()) : latest);
      DeletionVector current = history.get(Math.max(0, round - random.nextInt(4)));
      DeletionVector known = history.get(Math.max(0, round - random.nextInt(50)));
      RoaringBitmap added = new RoaringBitmap();

      if (deletions.visitAddedPositions(
          new FileVersion(FILE, 0, 1, current, true),
          FileList.computeVersionTag(current),
          FileList.computeVersionTag(known),
          added::add)) {
        deltaCount++;
        assertThat(RoaringBitmap.or(known.inlinePositions(), added))
            .isEqualTo(current.inlinePositions());
        assertThat(added.getCardinality()).isLessThan(60);
      } else {
        assertThat(added.isEmpty()).isTrue();
      }
    }
    assertThat(deltaCount).isGreaterThan(250);
  }
}
