package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.statistics.Domain;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.Securable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The bytes that the first release logged for the changes that its sample store lacks. */
class ChangeEncodingTest {
  private static final UUID OWNER_ID = new UUID(1, 2);
  private static final DeletionVectorReference VECTOR = new DeletionVectorReference("v", 4, 20, 3);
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

  @Test
  void keepsReleasedEncoding() throws IOException {
    assertEncoding(new Change.CreateSchema("s"), "120173");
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
        new Change.Reserve(new Reservation(OWNER_ID, 3, 7, List.of(READ))),
        "6a510a12090100000000000000110200000000000000100319070000000000000022300907000000"
            + "0000000010021a1c080112080a06424947494e541a0c0a02080a10011a02080c2001200122020109"
            + "2a016b");
    assertEncoding(new Change.Release(OWNER_ID), "7212090100000000000000110200000000000000");
    assertEncoding(
        new Change.RaiseWatermark(7L, new GcWatermark(3, 2)), "7a0d09070000000000000010031802");
    assertEncoding(
        new Change.AdvancePurge(7, ErasureBatch.State.REWRITTEN, 3, 4, 5),
        "92011a090700000000000000120952455752495454454e180320042805");
    assertEncoding(new Change.ProposeCoordinators(List.of("a:1")), "8201051203613a31");
    assertEncoding(
        new Change.ActivateCoordinators(new Coordinators(List.of("a:1"), List.of("b:2"))),
        "8a010a0a03613a311203623a32");
  }

  private static void assertEncoding(Change change, String expectedHex) throws IOException {
    byte[] expected = HexFormat.of().parseHex(expectedHex);
    assertThat(ChangeCodec.encode(change).toByteArray()).as("%s", change).isEqualTo(expected);
    assertThat(
            ChangeCodec.encode(ChangeCodec.decode(Stored.Change.parseFrom(expected))).toByteArray())
        .as("decoded %s", change)
        .isEqualTo(expected);
  }
}
