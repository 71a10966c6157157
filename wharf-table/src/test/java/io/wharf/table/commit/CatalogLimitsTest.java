package io.wharf.table.commit;

import static io.wharf.table.testing.TestNode.assertThrows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.CountedIterations;
import io.wharf.table.DroppedTables;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.Securable;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.TestNode;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogLimitsTest {
  private static final List<Change> CREATION =
      List.of(new Change.CreateTable(FakeEngine.defineTable(100, "created", 1)));

  private final DefinitionLimit limit = new DefinitionLimit();
  private TestNode node;
  private Snapshot snapshot;

  @BeforeEach
  void createWarehouse() throws IOException {
    node = TestNode.create(10);
    snapshot = node.log.getLatest();
  }

  @Test
  void temporaryViewsLeaveRoomForOtherSessions() {
    for (int length : new int[] {4 << 20, 60_000}) {
      String text = "x".repeat(length);
      fillCatalog(index -> createView("pg_temp_1", length + "_" + index, text));
    }

    limit.requireCatalogFits(snapshot, CREATION);
    limit.requireCatalogFits(snapshot, List.of(createView("public", "v", "x".repeat(1 << 20))));
    limit.requireCatalogFits(snapshot, List.of(createView("pg_temp_2", "v", "x".repeat(61_000))));
    assertThrows(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () ->
            limit.requireCatalogFits(
                snapshot, List.of(createView("pg_temp_1", "v", "x".repeat(61_000)))));
  }

  @Test
  void fieldCountsWithItsHeapSize() {
    List<Field> fields =
        IntStream.rangeClosed(1, 1600)
            .mapToObj(
                id ->
                    new Field(
                        id, "c" + id, Type.BIGINT, true, null, Value.NULL, List.of(), List.of()))
            .toList();

    int tableCount =
        fillCatalog(
            index -> {
              assertThat(110L * fields.size() * index).isLessThan(HeapShare.DEFINITIONS.getBytes());
              return new Change.CreateTable(
                  new TableDefinition(
                      100 + index,
                      "public",
                      "t" + index,
                      1,
                      fields,
                      1600,
                      PartitionSpecs.UNPARTITIONED,
                      List.of(),
                      List.of(),
                      Map.of()));
            });

    assertThat(tableCount).isPositive();
  }

  @Test
  void commitsFarFromALimitVisitNoTable() {
    CountedIterations iterations = new CountedIterations();
    Snapshot counted = iterations.wrapTables(snapshot);
    List<Change> insertion =
        node.engine.insert(snapshot, TestNode.TABLE_ID, TestNode.createRows(11, 12)).changes();
    limit.requireCatalogFits(snapshot, CREATION);

    limit.requireCatalogFits(counted, CREATION);
    FileMetadataLimit.requireFilesFit(counted, insertion);

    assertThat(iterations.getPassCount()).isZero();
  }

  @Test
  void entryOfAnotherLeaderMakesTheCatalogBeMeasuredAgain() {
    limit.beginEntry(snapshot, "node");
    limit.requireCatalogFits(snapshot, CREATION);
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("other")));
    CountedIterations iterations = new CountedIterations();
    Snapshot counted = iterations.wrapTables(node.log.getLatest());

    limit.beginEntry(counted, "former leader");
    limit.requireCatalogFits(counted, CREATION);

    assertThat(iterations.getPassCount()).isOne();
  }

  @Test
  void droppedTablesRefuseNewTablesOfTheirOwnerFirst() {
    DroppedTables dropped =
        snapshot.overlay(List.of(new Change.DropTable(TestNode.TABLE_ID))).getDroppedTables();
    long byteCount = dropped.byteCount();
    List<Change> otherOwner =
        List.of(CREATION.getFirst(), new Change.SetOwner(Securable.ofTable(100), "analyst"));

    DroppedTableLimit.requireSpace(dropped, CREATION, 2 * byteCount);
    DroppedTableLimit.requireSpace(dropped, otherOwner, byteCount);
    DroppedTableLimit.requireSpace(dropped, List.of(new Change.DropTable(100)), 1);
    assertThrows(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> DroppedTableLimit.requireSpace(dropped, CREATION, byteCount));
    DroppedTableLimit.requireSpace(dropped, otherOwner, byteCount / 2);
    DroppedTables ofTwoOwners =
        snapshot
            .overlay(createTemporaryTable("pg_temp_1"))
            .overlay(List.of(new Change.DropTable(100), new Change.DropTable(TestNode.TABLE_ID)))
            .getDroppedTables();
    assertThrows(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> DroppedTableLimit.requireSpace(ofTwoOwners, otherOwner, ofTwoOwners.byteCount() - 1));
  }

  @Test
  void droppedTemporaryTablesBlockOnlyTheirUsersTemporaryTables() {
    DroppedTables dropped =
        snapshot
            .overlay(createTemporaryTable("pg_temp_c_1_user_ann"))
            .overlay(List.of(new Change.DropTable(100)))
            .getDroppedTables();
    long byteCount = dropped.byteCount();

    DroppedTableLimit.requireSpace(dropped, CREATION, byteCount);
    DroppedTableLimit.requireSpace(
        dropped, createTemporaryTable("pg_temp_c_2_user_bob"), byteCount);
    assertThrows(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () ->
            DroppedTableLimit.requireSpace(
                dropped, createTemporaryTable("pg_temp_c_3_user_ann"), byteCount));
  }

  private static List<Change> createTemporaryTable(String schemaName) {
    return List.of(
        new Change.CreateTable(
            new TableDefinition(
                100,
                schemaName,
                "t",
                1,
                List.of(),
                0,
                PartitionSpecs.UNPARTITIONED,
                List.of(),
                List.of(),
                Map.of())));
  }

  /** Applies changes until one is refused, and returns their count. */
  private int fillCatalog(IntFunction<Change> factory) {
    for (int index = 0; ; index++) {
      List<Change> changes = List.of(factory.apply(index));
      try {
        limit.requireCatalogFits(snapshot, changes);
      } catch (WharfException e) {
        assertThat(e.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        return index;
      }
      snapshot = snapshot.overlay(changes);
    }
  }

  private static Change createView(String schemaName, String name, String text) {
    return new Change.CreateView(
        new ViewDefinition(
            schemaName,
            name,
            List.of(),
            text,
            List.of(),
            ViewDefinition.CURRENT_DIALECT_VERSION,
            null));
  }
}
