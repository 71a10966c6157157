package io.wharf.worker.protocol;

import io.wharf.exec.write.RewriteResult;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.FileVersion;
import java.util.List;

/** Compacts {@code inputs}, which belong to one partition. */
public record RewriteFiles(
    StatementContext statement,
    int attemptNumber,
    TableDefinition table,
    List<FileVersion> inputs,
    boolean sorting)
    implements Request<RewriteResult> {}
