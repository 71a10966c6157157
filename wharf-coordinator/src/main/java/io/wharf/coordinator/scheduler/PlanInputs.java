package io.wharf.coordinator.scheduler;

import io.wharf.exec.scan.KeySet;
import io.wharf.protocol.task.FileImport;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import io.wharf.worker.LocalInputs;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the leaves of one plan get their rows.
 *
 * @param fileLister returns a superset of the files that hold rows of a scan, given its key sets by
 *     filter id
 * @param fileImports the files of each distributed ExternalInput, by source name; null if the plan
 *     has none
 * @param keySets serialized key sets that no fragment of the plan produces, by filter id
 * @param keySetObjectNames likewise, the key sets that are in the store
 * @param knownKeySets likewise, the key sets of an earlier execution, which also prune files
 */
public record PlanInputs(
    BiFunction<PlanNode.Scan, Map<Integer, KeySet>, List<FileVersion>> fileLister,
    LocalInputs localInputs,
    @Nullable Map<String, FileImport> fileImports,
    Map<Integer, byte[]> keySets,
    Map<Integer, String> keySetObjectNames,
    Map<Integer, MergedKeySet> knownKeySets) {
  /** Creates the inputs of a plan that produces all of its key sets. */
  public static PlanInputs ofFiles(
      BiFunction<PlanNode.Scan, Map<Integer, KeySet>, List<FileVersion>> fileLister,
      LocalInputs localInputs,
      @Nullable Map<String, FileImport> fileImports) {
    return new PlanInputs(
        fileLister,
        localInputs,
        fileImports == null ? null : FileImport.pinSharedFiles(fileImports),
        Map.of(),
        Map.of(),
        Map.of());
  }

  public PlanInputs withKnownKeySets(Map<Integer, MergedKeySet> known) {
    return new PlanInputs(fileLister, localInputs, fileImports, keySets, keySetObjectNames, known);
  }
}
