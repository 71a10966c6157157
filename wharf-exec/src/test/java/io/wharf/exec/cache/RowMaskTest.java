package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class RowMaskTest {
  @Test
  void matchesBitSetForSegmentsAtAnyPosition() {
    SplittableRandom random = new SplittableRandom(1);
    RowMask mask = new RowMask();
    RowSelection selection = new RowSelection();
    for (int round = 0; round < 200; round++) {
      int firstPosition =
          random.nextBoolean() ? random.nextInt(200_000) : 65536 + random.nextInt(-64, 65);
      int rowCount = 1 + random.nextInt(random.nextBoolean() ? 200 : CachedFile.MAX_SEGMENT_ROWS);
      RoaringBitmap positions =
          RoaringBitmap.bitmapOfUnordered(
              random.ints(1 << random.nextInt(17), 0, 340_000).toArray());
      long runStart = random.nextInt(340_000);
      positions.add(runStart, runStart + random.nextInt(70_000));
      positions.runOptimize();
      int removedStart = random.nextInt(-100, rowCount);
      int removedEnd = removedStart + random.nextInt(rowCount);
      boolean inverted = random.nextBoolean();

      if (inverted) {
        mask.selectAll(rowCount);
        mask.removePositions(positions, firstPosition);
      } else {
        mask.selectPositions(positions, firstPosition, rowCount);
      }
      mask.removeRange(removedStart, removedEnd);

      int[] expected =
          IntStream.range(0, rowCount)
              .filter(
                  row ->
                      positions.contains(firstPosition + row) != inverted
                          && (row < removedStart || row >= removedEnd))
              .toArray();
      assertThat(mask.countRows()).isEqualTo(expected.length);
      IntStream.Builder actual = IntStream.builder();
      for (selection.start(mask); selection.advance(mask); ) {
        Arrays.stream(selection.getRows(), 0, selection.getCount()).forEach(actual);
      }
      assertThat(actual.build().toArray()).isEqualTo(expected);
    }
  }
}
