package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.InlineFiles;
import io.wharf.tuning.FastPath;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;

/**
 * Repeats tests of fixed interleavings with inline files. Their tables turn compaction off, which
 * otherwise makes every write store its files. An empty override leaves out a test that pauses the
 * write of a stored file, or needs its deletion.
 */
class InlineInterleavingTest {
  private static long initialUseCount;

  @BeforeAll
  static void admitInlineFiles() {
    InlineFiles.setRequiresCompaction(false);
    initialUseCount = FastPath.INLINE_FILE.getUseCount();
  }

  @AfterAll
  static void requireCompaction() {
    InlineFiles.setRequiresCompaction(true);
    assertThat(FastPath.INLINE_FILE.getUseCount()).isGreaterThan(initialUseCount);
  }

  @Nested
  class WriteRaces extends WriteRaceTest {
    @Override
    void collectionRefusesPreparedMergeOrKeepsItsFiles(
        int sourceRowCount, String expectedState, int expectedSum) {}
  }

  @Nested
  class Transactions extends TransactionTest {
    @Override
    void waitForReservationEndsByTimeoutOrCancelAndRetrySucceeds() {}

    @Override
    void reservationOfIdleTransactionExpires() {}
  }

  @Nested
  class TableKeys extends TableKeysTest {
    @Override
    void eraseOfCustomerThatRunningMergeInsertsWaitsAndLeavesNoRow() {}

    @Override
    void mergeReservesOnlyCustomersThatItsClausesMayWrite() {}
  }

  @Nested
  class Upserts extends UpsertTest {}

  @Nested
  class Idempotency extends IdempotencyTest {}

  @Nested
  class ErasedHistory extends ErasedHistoryTest {
    @Override
    void validationAgainstCollectedFilesFailsAsSnapshotTooOld() {}
  }

  @Nested
  class EraseDomains extends EraseDomainTest {}
}
