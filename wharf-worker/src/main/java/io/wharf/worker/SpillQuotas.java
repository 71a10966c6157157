package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.protocol.task.StatementContext;
import java.nio.file.Path;
import java.util.UUID;

/** Divides a node's disk space for spill files among statements. Thread-safe. */
final class SpillQuotas {
  private static final long MAX_FREE_SPACE_FLOOR_BYTES = 4L << 30;

  private final SpillQuota nodeQuota;
  private final SpillQuota spoolQuota;

  /** The spill files of a statement keep its quota alive. */
  private final Cache<UUID, SpillQuota> quotasByStatementId =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  /**
   * Allows half of the free space, and always leaves some: the store or other nodes may share the
   * disk.
   */
  SpillQuotas(Path directory) {
    long usableBytes = directory.toFile().getUsableSpace();
    long floorBytes = Math.min(MAX_FREE_SPACE_FLOOR_BYTES, usableBytes / 10);
    nodeQuota =
        SpillQuota.createForNode(
            usableBytes / 2, () -> directory.toFile().getUsableSpace() > floorBytes);
    spoolQuota = nodeQuota.createForStatement(usableBytes / 4);
  }

  /** Spooled results share half of the node's quota, so that they leave space for operators. */
  SpillQuota getSpoolQuota() {
    return spoolQuota;
  }

  SpillQuota getQuota(StatementContext statement) {
    return quotasByStatementId.get(
        statement.statementId(), _ -> nodeQuota.createForStatement(statement.tempFileLimitBytes()));
  }
}
