package io.wharf.coordinator.scheduler;

import io.wharf.exec.copy.RejectedRow;
import io.wharf.memory.HeapShare;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.storage.ExportDirectory;
import io.wharf.table.commit.FileMetadataLimit;

/**
 * Reserves the new files and rejected rows that one execution holds in its tasks' replies. Not
 * thread-safe.
 *
 * <p>Invariant: a reply is charged when it is accepted, so the executions whose other tasks still
 * run cannot fill the heap together.
 */
final class ReplyMemory implements AutoCloseable {
  private static final MemoryPool PROCESS_POOL =
      new MemoryPool(
          "the new files and rejected rows of running statements",
          HeapShare.TASK_REPLIES.getBytes());

  /** Ordinary writes stay below this, so they succeed while large loads fill the pool. */
  private static final int UNCHARGED_BYTES = 256 << 10;

  /** The objects of an exported file and of its publication, without the names. */
  private static final int EXPORTED_FILE_BYTES = 200;

  private final MemoryReservation reservation = PROCESS_POOL.createReservation();
  private long encodedFileBytes;
  private long rejectedRowBytes;
  private long exportedFileBytes;

  /** Throws 54000 if the statement can never hold {@code reply}, or 53200 if it cannot now. */
  void addReply(TaskReply.Succeeded reply) {
    reply.output().encodedFiles().forEach(file -> encodedFileBytes += file.length);
    FileMetadataLimit.requireStatementFits(encodedFileBytes);
    rejectedRowBytes += RejectedRow.estimateHeapBytes(reply.rejectedRows());
    RejectedRow.requireStatementFits(rejectedRowBytes);
    if (reply.output() instanceof TaskOutput.Exported exported) {
      for (ExportDirectory.StagedFile file : exported.files()) {
        exportedFileBytes +=
            EXPORTED_FILE_BYTES + file.name().length() + file.subdirectory().length();
      }
    }
    long byteCount = encodedFileBytes + rejectedRowBytes + exportedFileBytes;
    reservation.resize(Math.max(0, byteCount - UNCHARGED_BYTES));
  }

  @Override
  public void close() {
    reservation.close();
  }
}
