package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.List;

/** Reads the pages [firstPage, endPage) of an {@link ExchangeOutput} that a node retains. */
public record FetchPages(
    AttemptId attempt, int exchangeId, int firstPage, int endPage, boolean isBulk)
    implements Request<List<byte[]>> {}
