package io.wharf.exec.copy;

import io.wharf.vector.BatchSource;
import io.wharf.storage.ExternalFiles;
import io.wharf.schema.Field;
import java.io.InputStream;
import java.util.List;
import io.wharf.exec.task.TaskContext;
import io.wharf.storage.ExternalFiles.ExternalFile;
/** Opens the input of COPY FROM. Batches have one column for each field, of its type. */
public final class CopyReaders {
  private CopyReaders() {}
  public static BatchSource openFiles(ExternalFiles externalFiles, List<ExternalFile> files, List<Field> fields, CopyOptions options, TaskContext context) {
    throw new UnsupportedOperationException();
  }
  public static BatchSource openStream(InputStream input, List<Field> fields, CopyOptions options, TaskContext context) {
    throw new UnsupportedOperationException();
  }
}
