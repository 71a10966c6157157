package io.wharf.protocol.store;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;

/** Gives a worker one block of a new object, which it serves to {@link ReadObjectBlock}. */
public record ShareObjectBlock(String name, int blockIndex, byte[] content)
    implements Request<Acknowledgement> {
  @Override
  public boolean isBulk() {
    return true;
  }
}
