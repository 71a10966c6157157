package io.wharf.protocol.cache;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.schema.Field;
import io.wharf.table.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes another holder of a hot file cache the {@code fields} that the sender has cached.
 *
 * @param scanScore the file's recent scans, with older ones discounted
 * @param logPosition the newest entry on which {@code file} may depend; null if none is known
 */
public record ReplicateFile(
    long tableId,
    FileDescriptor file,
    List<Field> fields,
    double scanScore,
    @Nullable LogPosition logPosition)
    implements Request<Acknowledgement> {}
