package io.wharf.coordinator.scheduler;

import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import io.wharf.worker.protocol.FileList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The file versions that one node has acknowledged, so that later tasks only name them. It is a
 * hint: a node that has lost one says so, and gets the descriptors again. Thread-safe.
 */
final class SentFiles {
  /**
   * Files leave tables without notice, so the hints are dropped together when they grow past this.
   */
  private static final int MAX_FILE_COUNT = 150_000;

  private final Map<Long, Long> versionTagsByFileId = new ConcurrentHashMap<>();

  FileList encode(List<FileVersion> files, boolean omitKnownFiles) {
    long[] fileIds = new long[files.size()];
    long[] versionTags = new long[files.size()];
    List<FileVersion> newFiles = new ArrayList<>();
    Map<Long, DeletedSet> newDeletedSets = new HashMap<>();
    for (int i = 0; i < fileIds.length; i++) {
      FileVersion version = files.get(i);
      fileIds[i] = version.file().id();
      versionTags[i] = FileList.computeVersionTag(version.deleted());
      Long knownTag =
          omitKnownFiles && version.committed() ? versionTagsByFileId.get(fileIds[i]) : null;
      if (knownTag == null) {
        newFiles.add(version);
      } else if (knownTag != versionTags[i]) {
        newDeletedSets.put(fileIds[i], version.deleted());
      }
    }
    return new FileList(fileIds, versionTags, newFiles, newDeletedSets);
  }

  void acknowledge(FileList list) {
    if (versionTagsByFileId.size() > MAX_FILE_COUNT) {
      versionTagsByFileId.clear();
    }
    for (FileVersion version : list.newFiles()) {
      if (version.committed()) {
        versionTagsByFileId.put(version.file().id(), FileList.computeVersionTag(version.deleted()));
      }
    }
    // The tag's high bits are the cardinality, so a late reply does not replace a newer hint.
    list.newDeletedSets()
        .forEach(
            (fileId, deleted) ->
                versionTagsByFileId.merge(
                    fileId,
                    FileList.computeVersionTag(deleted),
                    (known, tag) -> known >>> 32 > tag >>> 32 ? known : tag));
  }
}
