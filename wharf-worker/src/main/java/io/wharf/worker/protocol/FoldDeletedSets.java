package io.wharf.worker.protocol;

import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.DeletionVectorReference;
import io.wharf.storage.FileVersion;
import java.util.List;
import java.util.Map;

/** Stores the deleted set of each file as one vector. The reply is keyed by file id. */
public record FoldDeletedSets(
    StatementContext statement, int attemptNumber, TableDefinition table, List<FileVersion> files)
    implements Request<Map<Long, DeletionVectorReference>> {}
