package io.wharf.worker.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import io.wharf.table.format.FileCodec;
import io.wharf.table.format.Stored;

/**
 * A {@link FileVersion} in a message. The file is in its stored form, so that neither node decodes
 * its statistics.
 */
public record FileDescriptor(
    byte[] encodedFile, long firstRowId, long dataSequence, DeletedSet deleted, boolean committed) {
  public static FileDescriptor of(FileVersion version) {
    return new FileDescriptor(
        FileCodec.encodeFile(version.file()).toByteArray(),
        version.firstRowId(),
        version.dataSequence(),
        version.deleted(),
        version.committed());
  }

  public FileVersion toVersion() {
    try {
      return new FileVersion(
          FileCodec.decodeFile(Stored.DataFile.parseFrom(encodedFile)),
          firstRowId,
          dataSequence,
          deleted.cardinality() == 0 ? DeletedSet.EMPTY : deleted,
          committed);
    } catch (InvalidProtocolBufferException e) {
      throw new WharfException(SqlState.DATA_CORRUPTED, "file descriptor is invalid", e);
    }
  }
}
