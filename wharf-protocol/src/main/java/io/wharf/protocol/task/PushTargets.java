package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import java.util.List;

/**
 * Where an attempt pushes the pages of its only exchange, if its reply does not carry them.
 *
 * @param nodes the expected reader of each bucket, from {@code firstBucket} on. The bucket that the
 *     attempt's own node reads also goes to the next node, where that reader would be hedged.
 */
public record PushTargets(int firstBucket, List<NodeAddress> nodes) {
  public static final PushTargets NONE = new PushTargets(0, List.of());
}
