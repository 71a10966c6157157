package io.wharf.protocol.task;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import java.util.List;

/**
 * Gives a node the reply to a {@code request} that it is expected to send. The producer retains the
 * pages, so this message may be lost.
 */
public record PushPages(FetchPages request, List<byte[]> pages)
    implements Request<Acknowledgement> {}
