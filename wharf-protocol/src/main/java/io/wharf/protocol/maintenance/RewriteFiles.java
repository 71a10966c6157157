package io.wharf.protocol.maintenance;

import io.wharf.exec.write.FileReclusterer;
import io.wharf.exec.write.RewriteResult;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.Bucketing;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compacts {@code inputs}, which belong to one partition.
 *
 * @param placement null unless an output's bucket is its shard
 * @param target null to keep the partition; otherwise the outputs are always sorted
 */
public record RewriteFiles(
    StatementContext statement,
    int attemptNumber,
    TableDefinition table,
    List<FileVersion> inputs,
    boolean sorting,
    @Nullable Bucketing placement,
    FileReclusterer.@Nullable Target target)
    implements Request<RewriteResult> {}
