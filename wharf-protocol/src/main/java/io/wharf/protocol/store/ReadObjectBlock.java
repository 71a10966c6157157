package io.wharf.protocol.store;

import io.wharf.rpc.Request;

/**
 * Reads {@code length} bytes at {@code offset} within a block of a {@link ShareObjectBlock}. The
 * reply is empty if the worker lacks them.
 */
public record ReadObjectBlock(String name, int blockIndex, int offset, int length)
    implements Request<byte[]> {
  @Override
  public boolean isBulk() {
    return true;
  }
}
