package io.wharf.table.backup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableKind;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.CommitLog;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks that the source of a restore's erasures continues the history of its backup. */
final class ErasureSources {
  /** Its digest shows that the version is recorded, which log formats 1 to 4 did not do. */
  private static final long ANY_SEQUENCE = -1;

  private ErasureSources() {}

  /**
   * Returns null if {@code newer} descends from {@code saved}, and otherwise why it is only a
   * relative. Throws F0000 if it is unrelated, or older.
   *
   * @param sourceLog that of {@code newer}; null for a backup
   */
  static @Nullable String findDivergence(
      Snapshot saved, Snapshot newer, @Nullable CommitLog sourceLog) {
    boolean isSameWarehouse = newer.getWarehouseId().equals(saved.getWarehouseId());
    boolean wasRestoredFromIt = newer.getFileLedger().contains(saved.getWarehouseId());
    if (!isSameWarehouse && !wasRestoredFromIt && !hasCommonTable(saved, newer)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--erasures-from holds none of the backup's tables: it is warehouse %s, and the backup is of %s",
          newer.getWarehouseId(),
          saved.getWarehouseId());
    }
    requireLaterEnd(saved, newer, isSameWarehouse);
    if (isSameWarehouse) {
      return null;
    }
    if (!wasRestoredFromIt) {
      return "--erasures-from is warehouse %s, which has no record of a restore from the backup's warehouse %s"
          .formatted(newer.getWarehouseId(), saved.getWarehouseId());
    }
    boolean isLaterBranch;
    if (newer.getFileLedger().contains(computeBranchDigest(saved, ANY_SEQUENCE))) {
      isLaterBranch =
          LongStream.rangeClosed(saved.getSequence(), newer.getSequence())
              .anyMatch(
                  sequence -> newer.getFileLedger().contains(computeBranchDigest(saved, sequence)));
    } else if (sourceLog != null) {
      isLaterBranch = sourceLog.getLogStore().getSlots().getBaseSequence() >= saved.getSequence();
    } else {
      return "--erasures-from does not record from which version of the backup's warehouse it was restored";
    }
    return isLaterBranch
        ? null
        : "--erasures-from was restored from a version before the backup's version %d"
            .formatted(saved.getSequence());
  }

  /** Returns the ledger digests by which a warehouse records its restore from {@code saved}. */
  static List<UUID> listBranchDigests(Snapshot saved) {
    return List.of(
        saved.getWarehouseId(),
        computeBranchDigest(saved, ANY_SEQUENCE),
        computeBranchDigest(saved, saved.getSequence()));
  }

  private static UUID computeBranchDigest(Snapshot saved, long sequence) {
    return UUID.nameUUIDFromBytes(
        (saved.getWarehouseId() + "@" + sequence).getBytes(StandardCharsets.UTF_8));
  }

  /** The ids of these tables are random, unlike those of the system's tables. */
  private static boolean hasCommonTable(Snapshot saved, Snapshot newer) {
    return saved.getTables().stream()
        .map(TableState::getDefinition)
        .filter(table -> TableKind.of(table) == TableKind.USER || EraseDomains.isDomain(table))
        .anyMatch(table -> newer.findTable(table.id()) != null);
  }

  private static void requireLaterEnd(Snapshot saved, Snapshot newer, boolean isSameWarehouse) {
    boolean hasCorrectedClock =
        isSameWarehouse && newer.getTime().floor().sequence() > saved.getSequence();
    if ((isSameWarehouse && newer.getSequence() < saved.getSequence())
        || (newer.getTimestampMillis() < saved.getTimestampMillis() && !hasCorrectedClock)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--erasures-from ends at %s (version %d), before the backup's %s (version %d)",
          Instant.ofEpochMilli(newer.getTimestampMillis()),
          newer.getSequence(),
          Instant.ofEpochMilli(saved.getTimestampMillis()),
          saved.getSequence());
    }
  }
}
