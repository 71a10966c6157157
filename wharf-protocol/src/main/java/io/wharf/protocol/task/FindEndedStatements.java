package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.List;
import java.util.UUID;

/**
 * Asks a coordinator which of its statements no longer run, in case a {@link ReleaseAttempts} was
 * lost.
 */
public record FindEndedStatements(List<UUID> statementIds) implements Request<List<UUID>> {}
