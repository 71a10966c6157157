package io.wharf.exec.write;

import java.util.concurrent.CompletableFuture;
import io.wharf.storage.DeletionVectorReference;
import io.wharf.storage.FileVersion;
import java.util.List;
import java.util.Map;
import io.wharf.exec.scan.ScanService;
import io.wharf.schema.TableDefinition;
/** Compacts data files and folds deleted sets. */
public final class FileRewriter {
  public FileRewriter(ScanService scanService, TableDefinition table, WriteContext context) {}

  /**
   * Rewrites the live rows of {@code inputs}, which are committed files of one partition.
   *
   * @param sorting whether to order rows by the table's {@code sorted_by}, instead of keeping their order
   */
  public CompletableFuture<RewriteResult> rewrite(List<FileVersion> inputs, boolean sorting) {
    throw new UnsupportedOperationException();
  }

  /** Writes one Puffin object with the whole deleted set of each file, and returns them by file id. */
  public Map<Long, DeletionVectorReference> foldDeletedSets(List<FileVersion> files) {
    throw new UnsupportedOperationException();
  }
}
