package io.wharf.protocol.maintenance;

import io.wharf.exec.write.RewriteResult;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.FileVersion;
import java.util.List;

/** Compacts {@code inputs}, which belong to one partition. */
public record RewriteFiles(
    StatementContext statement,
    int attemptNumber,
    TableDefinition table,
    List<FileVersion> inputs,
    boolean sorting)
    implements Request<RewriteResult> {}
