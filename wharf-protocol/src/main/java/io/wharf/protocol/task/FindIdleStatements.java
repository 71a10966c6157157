package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.List;
import java.util.UUID;

/**
 * Asks a coordinator which of its statements wait for their clients, and can deliver their
 * remaining rows after the exit of any worker.
 */
public record FindIdleStatements(List<UUID> statementIds) implements Request<List<UUID>> {}
