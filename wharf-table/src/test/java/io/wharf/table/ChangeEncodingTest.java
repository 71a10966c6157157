package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.DefinitionCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.Incarnation;
import io.wharf.table.model.KeyRun;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.ProcessIdentity;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ResidualCopy;
import io.wharf.table.model.RowSecurity;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.Securable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The logged bytes of the changes that the first release's sample store lacks. */
class ChangeEncodingTest {
  private static final UUID OWNER_ID = new UUID(1, 2);
  private static final DeletionVectorReference VECTOR = new DeletionVectorReference("v", 4, 20, 3);
  private static final String SECOND_RELEASE_DEFINITION =
      "0907000000000000001201731a017420022a1308011201631a080a06424947494e543a02"
          + "080a30015a0e0a0c080112064255434b455418046001";
  private static final ScanRead READ =
      new ScanRead(
          7,
          2,
          Map.of(
              1,
              new Domain(
                  Type.BIGINT, List.of(Domain.Range.between(Value.of(5), Value.of(6))), true)),
          new byte[] {1, 9},
          List.of("k"),
          true,
          Map.of(),
          null);

  /** Initially those of the store that {@code ReleasedStoreTest} opens. */
  private final Set<Class<?>> coveredVariants =
      new HashSet<>(
          Set.of(
              Change.CreateTable.class,
              Change.AlterTable.class,
              Change.CreateView.class,
              Change.PutRole.class,
              Change.Grant.class,
              Change.WriteRows.class,
              Change.Rewrite.class));

  @Test
  void keepsTheEncodingOfEveryChange() throws IOException {
    assertEncoding(new Change.CreateSchema("s"), "120173");
    assertEncoding(
        new Change.SetComment(Securable.ofSchema("s"), "c", "t"),
        "a201150a0b0a06534348454d411a017332060a0163120174");
    assertEncoding(new Change.ResetClock(), "800501");
    assertEncoding(new Change.DropSchema("s"), "1a0173");
    assertEncoding(new Change.DropTable(7), "310700000000000000");
    assertEncoding(new Change.DropRole("r"), "a201031a0172");
    assertEncoding(new Change.DropView("s", "v"), "42060a0173120176");
    assertEncoding(
        new Change.SetOwner(Securable.ofSchema("s"), "r"),
        "a201100a0b0a06534348454d411a0173220172");
    assertEncoding(new Change.Truncate(7), "510700000000000000");
    assertEncoding(
        new Change.Fold(7, 8, DeletionVector.of(VECTOR), VECTOR),
        "622a090700000000000000121409080000000000000012090a01761004181420031a090a01761004"
            + "18142003");
    assertEncoding(
        new Change.ReplaceIndexes(7, List.of(8L), null),
        "f2011309070000000000000012080800000000000000");
    assertEncoding(
        new Change.Reserve(new Reservation(OWNER_ID, 3, List.of(7L), List.of(READ), false)),
        "6a510a12090100000000000000110200000000000000100319070000000000000022300907000000"
            + "0000000010021a1c080112080a06424947494e541a0c0a02080a10011a02080c2001200122020109"
            + "2a016b");
    assertEncoding(new Change.Release(OWNER_ID), "7212090100000000000000110200000000000000");
    assertEncoding(
        new Change.RaiseWatermark(7L, new GcWatermark(3, 2)), "7a0d09070000000000000010031802");
    assertEncoding(
        new Change.AdvancePurge(7, ErasureBatch.State.REWRITTEN, 3, 4, 5),
        "92011a090700000000000000120952455752495454454e180320042805");

    // The first release lacks these changes, or some of their components.
    Incarnation incarnation =
        new Incarnation(
            new UUID(1, 2),
            "a:1",
            Incarnation.State.ADMITTED,
            true,
            new ProcessIdentity("l", "n", 4, "time 5"));
    assertEncoding(
        new Change.SetCoordinators(
            new Coordinators(3, List.of("a:1"), List.of(incarnation), List.of())),
        "d2053e08031203613a311a350a120901000000000000001102000000000000001203613a311a0841444d495454454420012a016c32016e3804420674696d652035");
    assertEncoding(
        new Change.SetRowSecurity(
            7,
            new RowSecurity(
                1,
                true,
                true,
                List.of(
                    new RowPolicy(
                        "p",
                        true,
                        Privilege.UPDATE,
                        List.of("r"),
                        new RowPolicy.Condition(
                            new ViewDefinition("s", "t", List.of("c"), "c", List.of(), 0, null),
                            List.of(1),
                            List.of(),
                            List.of()),
                        null)))),
        "a20142"
            + "0a100a055441424c45110700000000000000"
            + "c20c2d080110011801"
            + "22250a017010011a06555044415445220172"
            + "2a130a0e0a01731201741a01632201632801120101");
    assertEncoding(Change.Erase.of(7, 2), "ca010b0907000000000000001002");
    assertEncoding(
        new Change.RecordAdoption(
            7,
            List.of(
                new LoadedFile(
                    new UUID(1, 0), List.of(new UUID(2, 0)), null, new UUID(3, 0), true)),
            true),
        "e20330"
            + "090700000000000000"
            + "1223"
            + "0a09090100000000000000"
            + "1209090200000000000000"
            + "1a09090300000000000000"
            + "2001"
            + "1801");
    assertEncoding(
        new Change.EditAdoptions(7, List.of(), List.of(new UUID(1, 0)), false),
        "c20218090700000000000000e20309090100000000000000e80300");
    assertEncoding(
        new Change.AddLedgerDigests(7, List.of(new UUID(1, 0))),
        "ea03140907000000000000001209090100000000000000");
    assertEncoding(new Change.CompleteLedgerUpgrade(), "f00301");
    assertEncoding(
        new Change.EditAdoptions(7, List.of(new UUID(1, 2)), List.of(), null),
        "c2021d0907000000000000001212090100000000000000110200000000000000");
    assertEncoding(
        new Change.ArchiveKeys(new KeyRun(1, 2, 3, 4, 5, 6, 7, 8, 9, 10), List.of(11L)),
        "b204270a1b09010000000000000010021803200428053006380740084809500a"
            + "12080b00000000000000");
    assertEncoding(
        new Change.SetErasureGuard(
            7, new ErasureGuard(true, List.of(new ErasureGuard.Name("", "t")))),
        "92030e09070000000000000010011a0174");
    assertEncoding(
        new Change.SetErasureGuard(
            7, new ErasureGuard(true, List.of(new ErasureGuard.Name("s", "t")))),
        "92031209070000000000000010011a017492030173");
    assertEncoding(
        new Change.CopyRows(7, List.of(8L), false, Map.of()),
        "e20d1309070000000000000012080800000000000000");
    assertEncoding(
        new Change.CopyRows(
            7, List.of(8L), false, Map.of(8L, List.of(new ColumnCopy("a", "b", true, false)))),
        "e20d28090700000000000000120808000000000000002213090800000000000000"
            + "12080a01611201621801");
    assertEncoding(new Change.ReassignEraseKey(7), "e9010700000000000000");
    assertEncoding(
        new Change.ReplaceView(
            "v",
            new ViewDefinition(
                "s",
                "w",
                List.of("c"),
                "TABLE t",
                List.of(
                    new ViewDefinition.Source(
                        6, List.of("c"), List.of(Type.BIGINT), 7, List.of(1))),
                0,
                null)),
        "9a012f0a0176122a0a01731201771a016322075441424c452074280132140806120163180722"
            + "01012a080a06424947494e54");
    assertEncoding(
        new Change.RecordVerification(
            7,
            List.of(
                new DataFile(
                    8,
                    "f",
                    3,
                    40,
                    0,
                    List.of(Value.of(5)),
                    List.of(ColumnStatistics.ofConstant(1, Value.of(5), 3)),
                    List.of(),
                    null,
                    null,
                    /* sortFieldIds= */ null))),
        "9a022b0907000000000000001220090800000000000000120166180320282a02080a320a0108"
            + "0a02080a1202080a");
    assertEncoding(
        new Change.AddResidualCopies(
            7, 3, List.of(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, "f"))),
        "d2011e09070000000000000010031a110a0c41444f505445445f46494c45120166");
    assertEncoding(
        new Change.RemoveResidualCopies(
            7, 3, List.of(new ResidualCopy(ResidualCopy.Kind.LOCAL_DIRECTORY, "d"))),
        "da012109070000000000000010031a140a0f4c4f43414c5f4449524543544f5259120164");
    assertEncoding(
        new Change.AlterTable(
            new TableDefinition(
                7,
                "s",
                "t",
                2,
                List.of(
                    new Field(1, "c", Type.BIGINT, false, null, Value.of(5), List.of(), List.of())),
                1,
                PartitionSpecs.UNPARTITIONED.withCurrent(
                    List.of(new PartitionField(1, PartitionField.Transform.BUCKET, 4))),
                List.of(),
                List.of(),
                Map.of())),
        "2a3c" + SECOND_RELEASE_DEFINITION + "6801");
    assertEncoding(
        new Change.RecordVerification(
            7,
            List.of(
                new DataFile(
                    8,
                    "f",
                    3,
                    40,
                    1,
                    List.of(),
                    List.of(),
                    List.of(),
                    null,
                    null,
                    /* sortFieldIds= */ null))),
        "9a021d0907000000000000001212090800000000000000120166180320284001");

    assertThat(listVariants(Change.class))
        .as("variants of Change, each of which needs expected bytes")
        .isSubsetOf(coveredVariants);
  }

  @Test
  void marksAlteredTableOfEarlierRelease() throws IOException {
    var stored =
        Stored.TableDefinition.parseFrom(HexFormat.of().parseHex(SECOND_RELEASE_DEFINITION));

    assertThat(DefinitionCodec.decodeTable(stored).properties())
        .isEqualTo(Map.of("unknown_former_names", "true"));
    assertThat(
            DefinitionCodec.decodeTable(stored.toBuilder().setSchemaVersion(1).build())
                .properties())
        .isEmpty();
  }

  private static Stream<Class<?>> listVariants(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ChangeEncodingTest::listVariants)
        : Stream.of(type);
  }

  private void assertEncoding(Change change, String expectedHex) throws IOException {
    coveredVariants.add(change.getClass());
    byte[] expected = HexFormat.of().parseHex(expectedHex);
    assertThat(ChangeCodec.encode(change).toByteArray()).as("%s", change).isEqualTo(expected);
    assertThat(
            ChangeCodec.encode(ChangeCodec.decode(Stored.Change.parseFrom(expected))).toByteArray())
        .as("decoded %s", change)
        .isEqualTo(expected);
  }
}
