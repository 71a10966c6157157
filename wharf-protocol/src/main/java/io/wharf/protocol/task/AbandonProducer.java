package io.wharf.protocol.task;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;

/**
 * Tells a running attempt that the exchange output on {@code producer} is lost. The attempt ends
 * with {@link TaskReply.InputLost} if it has yet to read some of it, and otherwise continues.
 */
public record AbandonProducer(AttemptId reader, NodeAddress producer)
    implements Request<Acknowledgement> {}
