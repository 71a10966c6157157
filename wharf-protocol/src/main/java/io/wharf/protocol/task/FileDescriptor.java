package io.wharf.protocol.task;

import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.FileCodec;

/**
 * A {@link FileVersion} in a message. The file is in its stored form, so that neither node decodes
 * its statistics.
 */
public record FileDescriptor(
    byte[] encodedFile,
    long firstRowId,
    long dataSequence,
    DeletionVector deleted,
    boolean committed) {
  public static FileDescriptor of(FileVersion version) {
    return new FileDescriptor(
        FileCodec.encodeFile(version.file()).toByteArray(),
        version.firstRowId(),
        version.dataSequence(),
        version.deleted(),
        version.committed());
  }

  public FileVersion toVersion() {
    return new FileVersion(
        FileCodec.parseFile(encodedFile),
        firstRowId,
        dataSequence,
        deleted.cardinality() == 0 ? DeletionVector.EMPTY : deleted,
        committed);
  }
}
