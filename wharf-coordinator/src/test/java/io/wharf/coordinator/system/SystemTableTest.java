package io.wharf.coordinator.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SystemTableTest {
  private static final SystemTable<String> TABLE =
      SystemTable.ofStream(
          "system.texts",
          _ -> Stream.empty(),
          List.of(SystemTable.Column.ofText("text", text -> text)));

  @Test
  void computesOnlyTheRowsThatItsReaderTakes() {
    AtomicInteger rowCount = new AtomicInteger();
    Stream<String> rows = Stream.generate(() -> "row " + rowCount.incrementAndGet()).limit(100_000);

    assertThat(TABLE.openItems(rows).openReader().read(0, _ -> false)).isFalse();
    assertThat(rowCount).hasValue(Batch.MAX_ROWS);
  }

  @Test
  void dividesLongTextsIntoBatches() {
    String text = "x".repeat(Batch.MAX_STRING_BYTES / 2);
    List<Integer> rowCounts = new ArrayList<>();

    TABLE
        .openItems(Stream.generate(() -> text).limit(5))
        .openReader()
        .read(0, batch -> rowCounts.add(batch.rowCount()));

    assertThat(rowCounts).containsExactly(2, 2, 1);
  }
}
