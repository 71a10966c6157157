package io.wharf.protocol.task;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import java.util.List;

/** Cancels attempts and frees their output. */
public record ReleaseAttempts(List<AttemptId> attempts) implements Request<Acknowledgement> {}
