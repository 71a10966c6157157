package io.wharf.exec.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A temporary file of batches, created by the first write and deleted on close. Thread-safe. */
public final class SpillFile {
  private final Supplier<Path> directory;
  private final Supplier<SpillQuota> quotaSupplier;
  private final AtomicLong length = new AtomicLong();

  /** Null before the first write and after closing. */
  @GuardedBy("this")
  private @Nullable FileChannel channel;

  /** Null before the first write. */
  @GuardedBy("this")
  private @Nullable SpillQuota quota;

  @GuardedBy("this")
  private long reservedBytes;

  /** The location of one batch. */
  public record Block(long offset, int length) {}

  public SpillFile(Supplier<Path> directory, Supplier<SpillQuota> quotaSupplier) {
    this.quotaSupplier = quotaSupplier;
    this.directory = directory;
  }

  public Block write(BatchCodec codec, Batch batch) {
    return appendBytes(ByteBuffer.wrap(codec.encode(batch)));
  }

  /** Appends {@code buffer}, whose position is 0. */
  public Block appendBytes(ByteBuffer buffer) {
    reserveBytes(buffer.remaining());
    Block block = new Block(length.getAndAdd(buffer.remaining()), buffer.remaining());
    SpillCounter.add(block.length());
    try {
      FileChannel output = getChannel();
      while (buffer.hasRemaining()) {
        output.write(buffer, block.offset() + buffer.position());
      }
    } catch (IOException e) {
      throw createError("write", e);
    }
    return block;
  }

  /** Returns a batch that stays valid. */
  public Batch read(Block block) {
    return BatchCodec.decode(readBytes(block));
  }

  public byte[] readBytes(Block block) {
    ByteBuffer buffer = ByteBuffer.allocate(block.length());
    try {
      FileChannel input = getChannel();
      while (buffer.hasRemaining()) {
        if (input.read(buffer, block.offset() + buffer.position()) < 0) {
          throw new IOException("file ends inside " + block);
        }
      }
    } catch (IOException e) {
      throw createError("read", e);
    }
    return buffer.array();
  }

  /** Returns the content outside the heap, valid until {@code arena} is closed. */
  public ByteBuffer mapContent(Arena arena) {
    try {
      return getChannel().map(FileChannel.MapMode.READ_ONLY, 0, length.get(), arena).asByteBuffer();
    } catch (IOException e) {
      throw createError("map", e);
    }
  }

  public synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SpillFile.class).warn("could not close a spill file", e);
    }
    channel = null;
    if (quota != null) {
      quota.releaseBytes(reservedBytes);
    }
    reservedBytes = 0;
  }

  private synchronized void reserveBytes(int bytes) {
    quota = quota == null ? quotaSupplier.get() : quota;
    quota.reserveBytes(bytes);
    reservedBytes += bytes;
  }

  private synchronized FileChannel getChannel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              directory.get().resolve(UUID.randomUUID() + ".spill"),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }

  private WharfException createError(String verb, IOException cause) {
    return new WharfException(
        SqlState.IO_ERROR,
        "could not %s a spill file of %d bytes in %s: %s"
            .formatted(verb, length.get(), directory.get(), cause.getMessage()),
        cause);
  }
}
