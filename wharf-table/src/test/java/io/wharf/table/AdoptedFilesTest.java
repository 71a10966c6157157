package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.model.Change;
import io.wharf.table.testing.TestNode;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class AdoptedFilesTest {
  @Test
  void spanningIndexExcludesFileOnlyAfterItsVerification() throws IOException {
    TestNode node = TestNode.create(2);
    DataFile file =
        new DataFile(
            101,
            "/lake/a.parquet",
            1,
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            new Adoption(
                List.of(1),
                Map.of(),
                List.of(),
                Adoption.Verification.PENDING,
                Adoption.Verification.PENDING),
            null,
            /* sortFieldIds= */ null);
    SpanningIndex index =
        new SpanningIndex(
            7,
            List.of(1),
            new long[] {101},
            0,
            0,
            0,
            0,
            List.of(new SpanningIndex.Part("part", 1, 1)));
    Supplier<List<FileVersion>> lookUpKey =
        () -> node.getTable().pruneByIndexes(Map.of(), Set.of(7L), List.of());

    node.commitOrThrow(
        node.prepareChanges(
            new Change.WriteRows(TestNode.TABLE_ID, 1, List.of(file), Map.of()),
            new Change.ReplaceIndexes(TestNode.TABLE_ID, List.of(), index)));
    assertThat(lookUpKey.get()).anyMatch(version -> version.file().id() == 101);

    node.commitOrThrow(
        node.prepareChanges(
            new Change.RecordVerification(
                TestNode.TABLE_ID,
                List.of(
                    file.withVerification(
                        Adoption.Verification.PASSED, Adoption.Verification.PASSED, List.of())))));
    assertThat(lookUpKey.get()).noneMatch(version -> version.file().id() == 101);
  }

  @Test
  void remembersAdoptionsInCheckpointsUntilTruncate() throws IOException {
    TestNode node = TestNode.create(2);
    Adoption adoption =
        new Adoption(
            List.of(0, 1),
            Map.of(2, Value.of(9)),
            List.of(1),
            Adoption.Verification.PASSED,
            Adoption.Verification.FAILED);
    List<DataFile> files =
        List.of(
            new DataFile(
                101,
                "/lake/live.parquet",
                1,
                1,
                0,
                List.of(),
                List.of(),
                List.of(),
                adoption,
                null,
                /* sortFieldIds= */ null),
            new DataFile(
                102,
                "/lake/emptied.parquet",
                1,
                1,
                0,
                List.of(),
                List.of(),
                List.of(),
                adoption,
                null,
                /* sortFieldIds= */ null));
    node.commitOrThrow(
        node.prepareChanges(
            new Change.WriteRows(TestNode.TABLE_ID, 1, files, Map.of()),
            new Change.WriteRows(
                TestNode.TABLE_ID,
                1,
                List.of(),
                Map.of(102L, DeletionVector.of(RoaringBitmap.bitmapOf(0))))));

    Snapshot checkpoint = node.restoreCheckpoint();
    TableState restored = checkpoint.findTable(TestNode.TABLE_ID);
    assertThat(restored.findFile(101).file().adoption()).isEqualTo(adoption);
    assertThat(restored.findFile(102)).isNull();
    assertThat(checkpoint.getFileLedger().hasAdopted(TestNode.TABLE_ID, "/lake/emptied.parquet"))
        .isTrue();

    node.commitOrThrow(node.prepareChanges(new Change.Truncate(TestNode.TABLE_ID)));
    assertThat(
            node.log
                .getLatest()
                .getFileLedger()
                .hasAdopted(TestNode.TABLE_ID, "/lake/emptied.parquet"))
        .isFalse();
  }
}
