package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.parquet.ParquetIdentity;
import java.util.List;

/** Reads the identity of each of {@code files}. */
public record IdentifyFiles(StatementContext statement, List<ExternalFile> files)
    implements Request<IdentifyFiles.Result> {
  /** The {@code identities} are in the order of the request's files. */
  public record Result(List<ParquetIdentity> identities) {}
}
