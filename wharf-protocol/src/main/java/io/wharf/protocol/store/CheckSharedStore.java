package io.wharf.protocol.store;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether the receiver's store has an object that the sender has just written.
 *
 * @param processId random, for each start of the sender
 * @param objectName null to ask only for the receiver's process id
 */
public record CheckSharedStore(NodeAddress sender, UUID processId, @Nullable String objectName)
    implements Request<CheckSharedStore.Reply> {
  /** {@code processId} is the receiver's. */
  public record Reply(UUID processId, boolean isObjectMissing) {}
}
