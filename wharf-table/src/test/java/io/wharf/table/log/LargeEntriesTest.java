package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Privilege;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LargeEntriesTest {
  @Test
  void mergesOnlyConsecutiveGrantsThatDifferInTheirGrantees() {
    List<Change> changes = new ArrayList<>(Collections.nCopies(50_000, createGrant(true, "a")));
    Change other = new Change.DropRole("c");
    changes.addAll(
        List.of(createGrant(true, "b"), createGrant(false, "a"), other, createGrant(false, "b")));

    assertThat(SlotNames.parseFirstEntry(Envelope.ENTRY.wrap(createEntry(changes))))
        .isEqualTo(
            createEntry(
                List.of(
                    createGrant(true, "a", "b"),
                    createGrant(false, "a"),
                    other,
                    createGrant(false, "b"))));
  }

  private static Change createGrant(boolean isGranted, String... granteeNames) {
    return new Change.Grant(
        Securable.ofTable(7), List.of(granteeNames), Set.of(Privilege.SELECT), isGranted);
  }

  private static Stored.Entry createEntry(List<Change> changes) {
    return Stored.Entry.newBuilder()
        .setCommitter("c0")
        .addStatements(
            Stored.Statement.newBuilder()
                .setCommandTag("GRANT")
                .addAllChanges(changes.stream().map(ChangeCodec::encode).toList()))
        .build();
  }
}
