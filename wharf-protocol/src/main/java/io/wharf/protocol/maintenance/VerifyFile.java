package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;

/** Checks the statistics of an adopted file. The reply is the stored form of its new descriptor. */
public record VerifyFile(StatementContext statement, TableDefinition table, FileDescriptor file)
    implements Request<byte[]> {}
