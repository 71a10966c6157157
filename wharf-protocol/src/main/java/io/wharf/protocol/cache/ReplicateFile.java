package io.wharf.protocol.cache;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.schema.Field;
import java.util.List;

/**
 * Makes another holder of a hot file cache the {@code fields} that the sender has cached.
 *
 * @param scanScore the file's recent scans, with older ones discounted
 */
public record ReplicateFile(long tableId, FileDescriptor file, List<Field> fields, double scanScore)
    implements Request<Acknowledgement> {}
