package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import java.util.Map;

/** Stores the deletion vector of each file as one vector. The reply is keyed by file id. */
public record CompactDeletionVectors(
    StatementContext statement, int attemptNumber, TableDefinition table, List<FileVersion> files)
    implements Request<Map<Long, DeletionVectorReference>> {}
