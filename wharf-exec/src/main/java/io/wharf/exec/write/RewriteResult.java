package io.wharf.exec.write;

import io.wharf.storage.file.DataFile;
import java.util.List;

/**
 * The outcome of a rewrite.
 *
 * @param outputs in the order that the position map uses; empty if no input row was live
 * @param positionMapName the object that holds the position map
 */
public record RewriteResult(List<DataFile> outputs, String positionMapName) {}
