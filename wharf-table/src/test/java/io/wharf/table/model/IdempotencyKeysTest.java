package io.wharf.table.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.model.IdempotencyKeys.Entry;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IdempotencyKeysTest {
  @Test
  void retainsKeyUntilItsRetentionHasPassed() {
    IdempotencyKeys keys = IdempotencyKeys.EMPTY.addEntry(createEntry("job", 1));
    long lastMillis = 1 + IdempotencyKeys.RETENTION.toMillis();
    assertThat(keys.removeExpired(lastMillis).getEntries()).hasSize(1);
    assertThat(keys.removeExpired(lastMillis + 1).getEntries()).isEmpty();
  }

  @Test
  void clockJumpAgesKeysByOneDay() {
    Snapshot snapshot = commitKey(Snapshot.createEmpty(new UUID(0, 0)), 0);
    for (int day = 100; day < 107; day++) {
      snapshot = commitKey(snapshot, day);
      assertThat(snapshot.getIdempotencyKeys().findEntry("day-0")).isNotNull();
    }
    assertThat(commitKey(snapshot, 107).getIdempotencyKeys().findEntry("day-0")).isNull();
  }

  @Test
  void boundAffectsOnlyTheUserWithMostKeys() {
    IdempotencyKeys keys = IdempotencyKeys.EMPTY.addEntry(createEntry("nightly", 0));
    for (int index = 1; index <= IdempotencyKeys.MAX_COUNT; index++) {
      keys = keys.addEntry(createEntry("\"busy\"." + index, index));
    }
    IdempotencyKeys full = keys.removeExpired(IdempotencyKeys.MAX_COUNT);
    assertThat(full.findEntry("\"busy\".1")).isNotNull();
    full.requireCapacity(new IdempotencyKey("other", "", false), IdempotencyKeys.MAX_COUNT);
    assertThatThrownBy(
            () ->
                full.requireCapacity(
                    new IdempotencyKey("\"busy\".0", "", false), IdempotencyKeys.MAX_COUNT))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CONFIGURATION_LIMIT_EXCEEDED));

    IdempotencyKeys later = full.removeExpired(2 * IdempotencyKeys.MIN_RETENTION.toMillis());
    assertThat(later.getEntries()).hasSize(IdempotencyKeys.MAX_COUNT);
    assertThat(later.findEntry("\"busy\".1")).isNull();
    assertThat(later.findEntry("nightly")).isNotNull();
  }

  @Test
  void checkpointPreservesEntries() {
    Entry entry = createEntry("job", 5);
    assertThat(
            IdempotencyCodec.decodeKeys(
                    IdempotencyCodec.encodeKeys(IdempotencyKeys.EMPTY.addEntry(entry)), 9)
                .getEntries())
        .containsExactly(entry);
  }

  @Test
  void keyStoredWithoutDigestMatchesNoTransaction() {
    Stored.Checkpoint.Result stored =
        Stored.Checkpoint.Result.newBuilder()
            .setIdempotencyKey("job")
            .setSequence(4)
            .setCommandTag("INSERT 0 3")
            .setRowCount(3)
            .build();
    Entry entry = requireNonNull(IdempotencyCodec.decodeKeys(List.of(stored), 9).findEntry("job"));
    assertThat(entry.timestampMillis()).isEqualTo(9);
    assertThat(entry.isRepeatedBy("any")).isFalse();
    assertThat(entry.isRepeatedBy("")).isFalse();
    assertThat(entry.createReuseError()).hasMessageContainingAll("version 4", "INSERT 0 3");
  }

  private static Snapshot commitKey(Snapshot previous, int day) {
    SnapshotEditor editor =
        SnapshotEditor.beginEntry(previous, Duration.ofDays(day).toMillis(), "committer");
    IdempotencyKey key = new IdempotencyKey("day-" + day, "digest", false);
    var _ =
        editor.applyStatement(
            0, new StatementSummary(new UUID(0, day), "DELETE 0", 0, key), List.of());
    return editor.build();
  }

  private static Entry createEntry(String name, long timestampMillis) {
    return new Entry(
        new IdempotencyKey(name, "digest", false),
        new CommitOutcome.Committed(7, 2, "MERGE 1", 1),
        timestampMillis);
  }
}
