package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.index.SpanningIndex;
import java.util.List;

/** Writes one part of {@code index} from {@code inputs}, which together cover its files. */
public record MergeIndexes(
    StatementContext statement,
    TableDefinition table,
    SpanningIndex index,
    int partIndex,
    List<SpanningIndex> inputs)
    implements Request<SpanningIndex.Part> {}
