package io.wharf.exec.adopt;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.format.FileCodec;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Adopted files.
 *
 * @param encodedFiles in their stored form, so that the coordinator decodes no statistics
 * @param rowDigests by file id, the {@link RowDigest} of each file
 * @param smallestHashes by file id: see {@link SmallestHashes#toSortedArray}
 * @param positionDeletes by file id, the rows that the source table had deleted
 * @param addedNames the entries that the table's {@link NameMapping} lacks
 */
public record AdoptionResult(
    List<byte[]> encodedFiles,
    Map<Long, UUID> rowDigests,
    Map<Long, long[]> smallestHashes,
    Map<Long, DeletionVector> positionDeletes,
    Map<String, Integer> addedNames) {
  static AdoptionResult of(
      List<DataFile> files,
      Map<Long, UUID> rowDigests,
      Map<Long, long[]> smallestHashes,
      Map<Long, DeletionVector> positionDeletes,
      Map<String, Integer> addedNames) {
    return new AdoptionResult(
        FileCodec.serializeFiles(files), rowDigests, smallestHashes, positionDeletes, addedNames);
  }

  public List<DataFile> decodeFiles() {
    return encodedFiles.stream().map(FileCodec::parseFile).toList();
  }
}
