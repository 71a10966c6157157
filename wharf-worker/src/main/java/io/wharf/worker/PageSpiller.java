package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.spill.SpillFile;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.zip.CRC32C;

/**
 * Holds the bytes of one attempt's exchange pages: in memory while the pool allows, then in a file.
 * Thread-safe.
 */
final class PageSpiller implements AutoCloseable {
  private final MemoryReservation memory;
  private final SpillFile spillFile;

  @GuardedBy("this")
  private boolean closed;

  PageSpiller(MemoryPool pool, SpillFile spillFile) {
    this.memory = pool.createReservation();
    this.spillFile = spillFile;
  }

  synchronized PageBuffer.Content storePage(byte[] bytes) {
    if (closed) {
      throw new CancellationException();
    }
    if (memory.tryResize(memory.getBytes() + bytes.length)) {
      return () -> bytes;
    }
    SpillFile.Block block = spillFile.appendBytes(ByteBuffer.wrap(bytes));
    long checksum = computeChecksum(bytes);
    return () -> readSpilled(block, checksum);
  }

  @Override
  public synchronized void close() {
    closed = true;
    memory.close();
    spillFile.close();
  }

  private byte[] readSpilled(SpillFile.Block block, long checksum) {
    byte[] bytes = spillFile.readBytes(block);
    if (computeChecksum(bytes) != checksum) {
      throw WharfException.format(
          SqlState.IO_ERROR,
          "exchange spill file has a wrong checksum at offset %d",
          block.offset());
    }
    return bytes;
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
