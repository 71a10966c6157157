package io.wharf.worker.protocol;

import io.wharf.rpc.Request;
import java.util.List;

/** Reads pages [firstPage, endPage) of a retained set. */
public record FetchPages(PageSet.Retained source, int firstPage, int endPage)
    implements Request<List<byte[]>> {}
