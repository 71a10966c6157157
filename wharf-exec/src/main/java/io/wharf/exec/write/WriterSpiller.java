package io.wharf.exec.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.spill.SpillFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a writer's buffered chunks on the local disk, where their partitions would otherwise become
 * small files. Thread-safe.
 *
 * <p>Invariant: spilling is optional. It takes a bounded part of the statement's quota, and a
 * failed write only ends it, so a statement fails only if a spilled chunk cannot be read.
 */
final class WriterSpiller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterSpiller.class);

  /** The limit, as a multiple of the task's memory. */
  private static final int MAX_MEMORY_MULTIPLE = 16;

  /** The statement's operators, which must spill, keep the rest of its quota. */
  private static final int QUOTA_RATIO = 4;

  /** A file's space is freed when all of its chunks have been read. */
  private static final int FILES_PER_LIMIT = 16;

  private final TaskContext task;

  @GuardedBy("this")
  private final List<Extent> extents = new ArrayList<>();

  @GuardedBy("this")
  private boolean isStopped;

  /** One spill file. The spiller's lock guards its counters. */
  private static final class Extent {
    final SpillFile file;
    long byteCount;
    int unreadBlockCount;

    Extent(SpillFile file) {
      this.file = file;
    }
  }

  /** Bytes on disk, which can be read once. */
  final class Block {
    private final Extent extent;
    private final SpillFile.Block location;

    private Block(Extent extent, SpillFile.Block location) {
      this.extent = extent;
      this.location = location;
    }

    byte[] takeBytes() {
      byte[] bytes = extent.file.readBytes(location);
      releaseBlock(extent);
      return bytes;
    }
  }

  WriterSpiller(TaskContext task) {
    this.task = task;
  }

  /** Returns the blocks of all {@code parts} in order, or none if they must stay in memory. */
  synchronized List<Block> trySpill(List<byte[]> parts) {
    long limitBytes = computeLimitBytes();
    long addedBytes = parts.stream().mapToLong(part -> part.length).sum();
    if (isStopped
        || extents.stream().mapToLong(extent -> extent.byteCount).sum() + addedBytes > limitBytes) {
      return List.of();
    }
    if (extents.isEmpty() || extents.getLast().byteCount >= limitBytes / FILES_PER_LIMIT) {
      extents.add(new Extent(new SpillFile(task::getSpillDirectory, task::getSpillQuota)));
    }
    Extent extent = extents.getLast();
    try {
      List<Block> blocks =
          parts.stream()
              .map(part -> new Block(extent, extent.file.appendBytes(ByteBuffer.wrap(part))))
              .toList();
      extent.byteCount += addedBytes;
      extent.unreadBlockCount += blocks.size();
      return blocks;
    } catch (WharfException e) {
      LOGGER.info("writing smaller files instead of spilling rows: {}", e.getMessage());
      isStopped = true;
      return List.of();
    }
  }

  private long computeLimitBytes() {
    long quotaBytes = task.getSpillQuota().getLimitBytes() / QUOTA_RATIO;
    return Math.min(quotaBytes / MAX_MEMORY_MULTIPLE, task.getMemoryPool().getLimitBytes())
        * MAX_MEMORY_MULTIPLE;
  }

  private synchronized void releaseBlock(Extent extent) {
    if (--extent.unreadBlockCount == 0) {
      extents.remove(extent);
      extent.file.close();
    }
  }

  @Override
  public synchronized void close() {
    isStopped = true;
    extents.forEach(extent -> extent.file.close());
    extents.clear();
  }
}
