package io.wharf.coordinator.scheduler;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.protocol.task.FileList;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The positions that recent versions of files added to their deletion vectors, so that a task
 * carries only those that its node lacks. Each difference is computed once, for all tasks.
 * Thread-safe.
 */
final class RecentDeletions {
  private static final int MAX_FILE_COUNT = 4096;
  private static final int VERSIONS_PER_FILE = 32;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /** A smaller deletion vector is sent whole. */
  private static final int MIN_CARDINALITY = 16;

  /** {@code added} has at least the positions that the previous version of its list lacks. */
  private record Version(DeletionVector deleted, int cardinality, int[] added) {}

  /** By file id, versions with the same stored vectors and ascending cardinalities. */
  private final LoadingCache<Long, List<Version>> versionsByFileId =
      Caffeine.newBuilder()
          .maximumSize(MAX_FILE_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .executor(Runnable::run)
          .build(_ -> new ArrayList<>());

  /**
   * Passes to {@code consumer} the deleted positions that the committed {@code file} has gained
   * since {@code knownTag}, and perhaps earlier ones. Returns false, and passes none, if they are
   * unknown.
   */
  boolean visitAddedPositions(FileVersion file, long tag, long knownTag, IntConsumer consumer) {
    DeletionVector deleted = file.deleted();
    if (deleted.cardinality() < MIN_CARDINALITY) {
      return false;
    }
    List<Version> versions = versionsByFileId.get(file.file().id());
    int knownCardinality = FileList.getCardinality(knownTag);
    synchronized (versions) {
      int index = addVersion(versions, deleted);
      if (index < 0
          || !FileList.haveSameVectors(tag, knownTag)
          || knownCardinality >= deleted.cardinality()
          || knownCardinality < versions.getFirst().cardinality()) {
        return false;
      }
      for (; versions.get(index).cardinality() > knownCardinality; index--) {
        for (int position : versions.get(index).added()) {
          consumer.accept(position);
        }
      }
    }
    return true;
  }

  /** Returns the index of {@code deleted}, or -1 if it is older than all of {@code versions}. */
  private static int addVersion(List<Version> versions, DeletionVector deleted) {
    int index = versions.size() - 1;
    while (index >= 0 && versions.get(index).cardinality() > deleted.cardinality()) {
      index--;
    }
    if (index < 0
        || !versions.get(index).deleted().storedVectors().equals(deleted.storedVectors())) {
      if (index < versions.size() - 1) {
        return -1;
      }
      versions.clear();
      versions.add(new Version(deleted, deleted.cardinality(), new int[0]));
      return 0;
    }
    Version previous = versions.get(index);
    if (previous.cardinality() == deleted.cardinality()) {
      return index;
    }
    int[] added = deleted.listAddedPositions(previous.deleted());
    versions.add(++index, new Version(deleted, deleted.cardinality(), added));
    if (versions.size() <= VERSIONS_PER_FILE) {
      return index;
    }
    versions.removeFirst();
    return index - 1;
  }
}
