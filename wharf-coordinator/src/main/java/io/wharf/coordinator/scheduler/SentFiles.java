package io.wharf.coordinator.scheduler;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.FileList;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The file versions that one node has acknowledged, so that a short list carries just what the node
 * lacks and needs no further round trip. It is a hint: a node fetches whatever else it lacks.
 * Thread-safe.
 */
final class SentFiles {
  /**
   * A longer list carries no committed descriptors: its lookups would take longer than a fetch, and
   * concurrent queries would each send a copy.
   */
  private static final int MAX_HINTED_LIST_SIZE = 1024;

  /** For the same reason, a list of wide files carries only this many bytes of committed ones. */
  private static final int MAX_HINTED_BYTES = 1 << 20;

  /**
   * Files leave tables without notice, so the hints are dropped together when they grow past this.
   */
  private static final int MAX_FILE_COUNT = 150_000;

  /** A map node, its slot and two boxed longs. */
  private static final int BYTES_PER_FILE = 96;

  private final Map<Long, Long> versionTagsByFileId = new ConcurrentHashMap<>();

  private final RecentDeletions recentDeletions;

  SentFiles(RecentDeletions recentDeletions) {
    this.recentDeletions = recentDeletions;
  }

  FileList encode(List<FileVersion> files) {
    LongStream.Builder addedPositions = LongStream.builder();
    long[] fileIds = new long[files.size()];
    long[] versionTags = new long[files.size()];
    Map<Integer, FileDescriptor> newFiles = new HashMap<>();
    Map<Long, DeletionVector> newDeletionVectors = new HashMap<>();
    long descriptorBytes = 0;
    // Short loops let the cache misses of many files overlap.
    Arrays.setAll(fileIds, i -> files.get(i).file().id());
    Arrays.setAll(versionTags, i -> FileList.computeVersionTag(files.get(i)));
    for (int i = 0; i < fileIds.length; i++) {
      FileVersion version = files.get(i);
      if (version.committed() && fileIds.length > MAX_HINTED_LIST_SIZE) {
        continue;
      }
      Long knownTag = version.committed() ? versionTagsByFileId.get(fileIds[i]) : null;
      if (knownTag == null) {
        if (!version.committed() || descriptorBytes < MAX_HINTED_BYTES) {
          FileDescriptor descriptor = FileDescriptor.of(version);
          descriptorBytes += descriptor.encodedFile().length;
          newFiles.put(i, descriptor);
        }
      } else if (knownTag != versionTags[i]) {
        long indexBits = (long) i << 32;
        if (!recentDeletions.visitAddedPositions(
            version,
            versionTags[i],
            knownTag,
            position -> addedPositions.add(indexBits | position))) {
          newDeletionVectors.put(fileIds[i], version.deleted());
        }
      }
    }
    return new FileList(
        fileIds, versionTags, newFiles, newDeletionVectors, addedPositions.build().toArray());
  }

  /** Records {@code list}, after dropping the earlier hints if they exceed {@code maxBytes}. */
  void acknowledge(FileList list, long maxBytes) {
    if (versionTagsByFileId.size() > Math.min(MAX_FILE_COUNT, maxBytes / BYTES_PER_FILE)) {
      versionTagsByFileId.clear();
    }
    list.newFiles()
        .forEach(
            (index, descriptor) -> {
              if (descriptor.committed()) {
                versionTagsByFileId.put(list.fileIds()[index], list.versionTags()[index]);
              }
            });
    list.newDeletionVectors()
        .forEach((fileId, deleted) -> advanceHint(fileId, FileList.computeVersionTag(deleted)));
    for (int start = 0;
        start < list.addedPositions().length;
        start = list.findEndOfChangedFile(start)) {
      int index = list.getChangedFileIndex(start);
      advanceHint(list.fileIds()[index], list.versionTags()[index]);
    }
  }

  /** A late reply does not replace a newer hint. */
  private void advanceHint(long fileId, long versionTag) {
    versionTagsByFileId.merge(
        fileId,
        versionTag,
        (known, tag) ->
            FileList.getCardinality(known) > FileList.getCardinality(tag) ? known : tag);
  }
}
