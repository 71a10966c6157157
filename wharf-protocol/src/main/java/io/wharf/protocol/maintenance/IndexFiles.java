package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.index.SpanningIndex;
import java.util.List;

/** Writes the only part of {@code index} from its {@code files}. */
public record IndexFiles(
    StatementContext statement,
    TableDefinition table,
    SpanningIndex index,
    List<FileDescriptor> files)
    implements Request<SpanningIndex.Part> {}
