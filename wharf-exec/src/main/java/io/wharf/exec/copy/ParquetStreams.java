package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.spill.SpillFile;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** Buffers a Parquet stream, whose footer is last, so that it can be read like a file. */
final class ParquetStreams {
  private static final int MAX_STREAM_BYTES = 256 << 20;

  /** A stream that fills one block is buffered on disk, outside the heap. */
  private static final int BLOCK_BYTES = 1 << 20;

  private ParquetStreams() {}

  static RangeReader bufferStream(String name, InputStream input, TaskContext context) {
    SpillFile file = new SpillFile(context::getSpillDirectory, context::getSpillQuota);
    try {
      byte[] block = input.readNBytes(BLOCK_BYTES);
      if (block.length < BLOCK_BYTES) {
        return RangeReader.of(name, block);
      }
      for (long size = 0; block.length > 0; block = input.readNBytes(BLOCK_BYTES)) {
        size += block.length;
        if (size > MAX_STREAM_BYTES) {
          throw WharfException.format(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "Parquet from %s exceeds the limit of %d bytes: load it from a path or an S3 URI",
              name,
              MAX_STREAM_BYTES);
        }
        file.appendBytes(ByteBuffer.wrap(block));
      }
      // The mapping outlives the deleted file, until the reader is unreachable.
      return new MappedContent(name, file.mapContent(Arena.ofAuto()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      file.close();
    }
  }

  private record MappedContent(String name, ByteBuffer content) implements RangeReader {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getSize() {
      return content.capacity();
    }

    @Override
    public void read(long offset, int length, byte[] target) {
      content.get(Math.toIntExact(offset), target, 0, length);
    }
  }
}
