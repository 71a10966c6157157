package io.wharf.table;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectStore;
import io.wharf.table.model.Change;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.ResidualCopy;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

/** The work for one table does not grow with the number of the others. */
class ManyTablesTest {
  private static final List<Long> TABLE_IDS = LongStream.range(1000, 1200).boxed().toList();

  private TestNode node;

  @BeforeEach
  void createTables() throws IOException {
    node = TestNode.create(100);
    commitForEachTable(id -> new Change.CreateTable(FakeEngine.defineTable(id, "t" + id, 1)));
  }

  @Test
  void totalsEqualTheSumsOfAllTables() {
    List<Runnable> steps =
        List.of(
            () -> node.commitOrThrow(node.prepareDelete(Filter.ofId(1))),
            () -> node.commitOrThrow(node.prepareCompaction(false)),
            () -> commitForEachTable(Change.DropTable::new),
            () -> node.commitOrThrow(node.prepareChanges(new Change.Truncate(TABLE_ID))));
    for (Runnable step : steps) {
      step.run();
      Snapshot snapshot = node.log.getLatest();
      assertThat(HeapSizes.boundFileMetadata(snapshot, false))
          .isEqualTo(
              snapshot.getTables().stream()
                  .mapToLong(table -> HeapSizes.estimateFileMetadata(snapshot, table))
                  .sum());
      assertThat(node.restoreCheckpoint().totals).isEqualTo(snapshot.totals);
      assertThat(node.restoreCheckpoint().droppedTables).isEqualTo(snapshot.droppedTables);
    }
  }

  @Test
  void inlineLimitsVisitNoTable() {
    CountedIterations iterations = new CountedIterations();
    Snapshot snapshot = iterations.wrapTables(node.log.getLatest());
    TableDefinition table = node.getTable().getDefinition();

    assertThat(InlineFiles.computeFlushSequence(snapshot)).isNegative();
    assertThat(InlineFiles.computeAllowance(snapshot, List.of(), table)).isPositive();
    assertThat(iterations.getPassCount()).isZero();
  }

  @Test
  void addingADroppedTableVisitsNoOtherCopy() {
    CountedIterations iterations = new CountedIterations();
    ResidualCopies copies =
        new ResidualCopies(
            TreePMap.singleton(
                ResidualCopies.DROPPED_TABLES_ID,
                iterations.wrapMap(TreePMap.<ResidualCopy, Long>empty())),
            Long.MAX_VALUE);

    for (long id : TABLE_IDS) {
      copies =
          copies.addCopies(
              new DroppedTables.Entry(id, "public", "t", "", 1, 0).describeAsCopy(5 + id % 7));
    }

    assertThat(copies.firstDroppedSequence()).isEqualTo(5);
    assertThat(iterations.getPassCount()).isZero();
  }

  @Test
  void pastSnapshotCountsItsDefinitionsAndDroppedTables() throws IOException {
    Snapshot created = node.log.getLatest();
    commitForEachTable(Change.DropTable::new);
    Snapshot dropped = node.log.getLatest();
    node.collect(Duration.ZERO, false);
    Snapshot expired = node.log.getLatest();

    assertThat(HeapSizes.estimateUnshared(created, dropped)).isGreaterThan(500L * TABLE_IDS.size());
    assertThat(HeapSizes.estimateUnshared(dropped, expired)).isGreaterThan(500L * TABLE_IDS.size());
    assertThat(expired.droppedTables.byteCount()).isZero();
    assertThat(expired.droppedTables.bytesByOwner()).isEmpty();
  }

  @Test
  void expiredTablesShareOneCollection() throws IOException {
    List<ObjectStore.ObjectInfo> liveObjects = node.store.list("data/");
    for (long id : TABLE_IDS) {
      node.commitOrThrow(
          node.prepare(snapshot -> node.engine.insert(snapshot, id, TestNode.createRows(1, 2))));
    }
    assertThat(node.store.list("data/")).hasSizeGreaterThan(TABLE_IDS.size());
    commitForEachTable(Change.DropTable::new);
    long sequence = node.log.getLatest().getSequence();
    commitForEachTable(id -> new Change.RaiseWatermark(id, new GcWatermark(sequence, sequence)));
    AtomicInteger logRequestCount = new AtomicInteger();
    node.store.setInterceptor(
        (operation, name, call) -> {
          logRequestCount.addAndGet(operation == Operation.GET && name.startsWith("log/") ? 1 : 0);
          return call.run();
        });

    node.collector.collectExpiredTables(TABLE_IDS);

    assertThat(logRequestCount).hasValueLessThan(2 * TABLE_IDS.size());
    assertThat(node.store.list("data/")).isEqualTo(liveObjects);
  }

  private void commitForEachTable(LongFunction<Change> change) {
    node.commitOrThrow(
        node.prepareChanges(TABLE_IDS.stream().map(change::apply).toArray(Change[]::new)));
  }
}
