package io.wharf.protocol.task;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;

/** Tells a broken link between two workers from a producer that is only busy. */
public record ProbePeer() implements Request<Acknowledgement> {}
