package io.wharf.protocol.maintenance;

import io.wharf.exec.adopt.AdoptionResult;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import java.util.List;

/** Describes other writers' files as data files of {@code table}. */
public record AdoptFiles(
    StatementContext statement, int attemptNumber, TableDefinition table, List<SourceFile> sources)
    implements Request<AdoptionResult> {}
