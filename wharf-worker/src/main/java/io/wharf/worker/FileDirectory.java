package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import io.wharf.worker.protocol.FileList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The committed file versions that coordinators have sent to this node. Thread-safe. */
final class FileDirectory {
  private static final int MAX_FILE_COUNT = 200_000;
  private static final int VERSIONS_PER_FILE = 4;

  private record TaggedVersion(long tag, FileVersion version) {}

  /** For each file, the versions with the most deleted rows, in descending order. */
  private final Cache<Long, List<TaggedVersion>> versionsByFileId =
      Caffeine.newBuilder().maximumSize(MAX_FILE_COUNT).build();

  /** Returns the files in the list's order, or null if one is neither in the list nor known. */
  @Nullable List<FileVersion> resolve(FileList list) {
    Map<Long, FileVersion> newFiles = HashMap.newHashMap(list.newFiles().size());
    list.newFiles().forEach(version -> newFiles.put(version.file().id(), version));
    List<FileVersion> files = new ArrayList<>(list.fileIds().length);
    for (int i = 0; i < list.fileIds().length; i++) {
      Long fileId = list.fileIds()[i];
      long tag = list.versionTags()[i];
      FileVersion version = newFiles.get(fileId);
      if (version == null) {
        version = findVersion(fileId, tag, list.newDeletedSets().get(fileId));
      } else if (version.committed()) {
        addVersion(new TaggedVersion(tag, version));
      }
      if (version == null) {
        return null;
      }
      files.add(version);
    }
    return files;
  }

  void retainFiles(LongPredicate isLive) {
    versionsByFileId.asMap().keySet().removeIf(fileId -> !isLive.test(fileId));
  }

  private @Nullable FileVersion findVersion(
      Long fileId, long tag, @Nullable DeletedSet newDeletedSet) {
    List<TaggedVersion> versions = versionsByFileId.getIfPresent(fileId);
    if (versions == null) {
      return null;
    }
    for (TaggedVersion known : versions) {
      if (known.tag() == tag) {
        return known.version();
      }
    }
    if (newDeletedSet == null) {
      return null;
    }
    FileVersion other = versions.getFirst().version();
    FileVersion version =
        new FileVersion(
            other.file(), other.firstRowId(), other.dataSequence(), newDeletedSet, true);
    addVersion(new TaggedVersion(tag, version));
    return version;
  }

  private void addVersion(TaggedVersion added) {
    versionsByFileId
        .asMap()
        .merge(
            added.version().file().id(),
            List.of(added),
            (known, _) -> {
              List<TaggedVersion> versions = new ArrayList<>(known);
              versions.removeIf(version -> version.tag() == added.tag());
              versions.addFirst(added);
              versions.sort(
                  Comparator.comparingInt(version -> -version.version().deleted().cardinality()));
              if (versions.size() > VERSIONS_PER_FILE) {
                versions.removeLast();
              }
              return versions;
            });
  }
}
