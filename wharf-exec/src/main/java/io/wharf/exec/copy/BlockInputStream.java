package io.wharf.exec.copy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The concatenation of the blocks that a function produces, until it produces an empty one. */
final class BlockInputStream extends InputStream {
  private final BlockSupplier supplier;
  private ByteBuffer block = ByteBuffer.allocate(0);

  interface BlockSupplier {
    ByteBuffer readBlock() throws IOException;
  }

  BlockInputStream(BlockSupplier supplier) {
    this.supplier = supplier;
  }

  @Override
  public int read() throws IOException {
    return fillBlock() ? block.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fillBlock()) {
      return -1;
    }
    int byteCount = Math.min(length, block.remaining());
    block.get(target, offset, byteCount);
    return byteCount;
  }

  private boolean fillBlock() throws IOException {
    if (!block.hasRemaining()) {
      block = supplier.readBlock();
    }
    return block.hasRemaining();
  }
}
