package io.wharf.coordinator.maintenance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.StatementSummary;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Runs the policy on descriptors alone, so that tables can have trillions of rows. */
class IndexingPolicyTest {
  private static final long TABLE_ID = 1;
  private static final List<Integer> FIELD_IDS = List.of(1);

  private Snapshot snapshot = Snapshot.createEmpty(new UUID(0, 0));
  private long lastId;
  private long writtenEntryCount;

  @BeforeEach
  void createTable() {
    commit(new Change.CreateSchema("public"));
    commit(
        new Change.CreateTable(
            new TableDefinition(
                TABLE_ID,
                "public",
                "t",
                0,
                List.of(
                    new Field(
                        1, "key", Type.BIGINT, false, null, Value.NULL, List.of(), List.of())),
                1,
                PartitionSpecs.UNPARTITIONED,
                List.of(),
                FIELD_IDS,
                Map.of())));
  }

  private void commit(Change change) {
    SnapshotEditor editor = SnapshotEditor.beginEntry(snapshot, 0, "");
    editor.applyStatement(0, new StatementSummary(new UUID(0, 0), "", 0, null), List.of(change));
    snapshot = editor.build();
  }

  private TableState getTable() {
    return requireNonNull(snapshot.findTable(TABLE_ID));
  }

  private void addFiles(int fileCount, int rowCount, List<Integer> indexedFieldIds) {
    List<DataFile> files =
        Stream.generate(
                () ->
                    new DataFile(
                        ++lastId,
                        "",
                        rowCount,
                        0,
                        0,
                        List.of(),
                        List.of(),
                        indexedFieldIds,
                        null,
                        null,
                        /* sortFieldIds= */ null))
            .limit(fileCount)
            .toList();
    commit(new Change.WriteRows(TABLE_ID, 0, files, Map.of()));
  }

  private List<IndexingPolicy.Job> chooseJobs(long nowMillis) {
    return new IndexingPolicy(getTable()).chooseJobs(0, nowMillis);
  }

  /** Commits what the indexer would, with one entry for each row, until no job is left. */
  private void runJobs() {
    for (var jobs = chooseJobs(0); !jobs.isEmpty(); jobs = chooseJobs(0)) {
      for (IndexingPolicy.Job job : jobs) {
        TableState table = getTable();
        long[] fileIds =
            LongStream.concat(
                    job.indexes().stream().flatMapToLong(index -> Arrays.stream(index.fileIds())),
                    job.runs().stream().flatMap(List::stream).mapToLong(file -> file.file().id()))
                .sorted()
                .toArray();
        long entryCount =
            fileIds.length * (long) requireNonNull(table.findFile(fileIds[0])).getLiveRowCount();
        writtenEntryCount += entryCount;
        commit(
            new Change.ReplaceIndexes(
                TABLE_ID,
                job.indexes().stream().map(SpanningIndex::id).toList(),
                SpanningIndex.plan(++lastId, FIELD_IDS, fileIds, 0, 0, entryCount, Long.MAX_VALUE)
                    .withParts(List.of(new SpanningIndex.Part("", 0, entryCount)))));
      }
    }
  }

  @Test
  void coversTwoTrillionRowsWithFewIndexes() {
    addFiles(400_000, 5_000_000, FIELD_IDS);
    runJobs();

    assertThat(getTable().listUncoveredFiles()).isEmpty();
    assertThat(getTable().getSpanningIndexes()).hasSizeBetween(50, 100);
    assertThat(writtenEntryCount).isLessThanOrEqualTo(3 * getTable().getLiveRowCount());
  }

  @Test
  void startsAtTheThresholdAndKeepsIndexesFewAsFilesArrive() {
    addFiles(16_383, 1000, List.of());
    assertThat(chooseJobs(0)).isEmpty();
    for (int round = 0; round < 200; round++) {
      addFiles(100, 1000, List.of());
      runJobs();
      assertThat(getTable().listUncoveredFiles()).hasSizeLessThan(128);
      assertThat(getTable().getSpanningIndexes()).hasSizeLessThan(12);
    }
  }

  @Test
  void indexesFewLargeFilesOnlyIfTheyLackTheirOwnIndexes() {
    addFiles(365, 548_000, FIELD_IDS);
    assertThat(chooseJobs(0)).isEmpty();
    addFiles(365, 548_000, List.of());
    assertThat(chooseJobs(0)).isNotEmpty();
  }

  @Test
  void purgeCoversLastOutputThatBackgroundRoundLeft() {
    addFiles(20_000, 1, List.of());
    runJobs();
    addFiles(1, 5_000_000, List.of());

    assertThat(chooseJobs(0)).isEmpty();
    assertThat(new IndexingPolicy(getTable()).choosePurgeJobs(snapshot.getSequence())).hasSize(1);
  }

  @Test
  void dropsKeysOfRemovedFilesAfterOneDay() {
    addFiles(20_000, 1, List.of());
    runJobs();
    commit(
        new Change.WriteRows(
            TABLE_ID, 0, List.of(), Map.of(1L, DeletionVector.of(RoaringBitmap.bitmapOf(0)))));

    assertThat(chooseJobs(Duration.ofHours(23).toMillis())).isEmpty();
    assertThat(chooseJobs(Duration.ofHours(24).toMillis())).hasSize(1);
  }

  @Test
  void dividesTheRunsOfASmallJobAmongManyWorkers() {
    addFiles(20_000, 5000, FIELD_IDS);
    runJobs();
    addFiles(700, 40_000, FIELD_IDS);
    IndexingPolicy.Job job = chooseJobs(0).getLast();

    assertThat(job.divideRuns(1)).hasSize(7).isEqualTo(job.runs());
    assertThat(job.divideRuns(32)).hasSize(28);
    assertThat(job.divideRuns(32).stream().flatMap(List::stream))
        .containsExactlyElementsOf(job.runs().stream().flatMap(List::stream).toList());
  }
}
