package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchDeletedPositions;
import io.wharf.protocol.task.FetchFiles;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.FileList;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.storage.file.FileVersion;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Describes the files of tasks to the nodes that run them. Thread-safe. */
final class FileListEncoder {
  private static final Duration IDLE_NODE_RETENTION = Duration.ofMinutes(30);

  private final RecentDeletions recentDeletions = new RecentDeletions();
  private final LoadingCache<NodeAddress, SentFiles> sentFiles =
      Caffeine.newBuilder()
          .expireAfterAccess(IDLE_NODE_RETENTION)
          .executor(Runnable::run)
          .build(_ -> new SentFiles(recentDeletions));
  private final Map<AttemptId, Map<Integer, List<FileVersion>>> filesByRunningAttempt =
      new ConcurrentHashMap<>();

  FileListEncoder(Transport transport) {
    HeapGuard.addCache(sentFiles, LoadingCache::invalidateAll);
    transport.register(FetchFiles.class, this::describeFiles);
    transport.register(FetchDeletedPositions.class, this::listDeletedPositions);
  }

  /** Returns the files of {@code assignment} by scan id, with what its node may lack. */
  Map<Integer, FileList> encodeFiles(SplitAssignment assignment) {
    Map<Integer, FileList> lists = new HashMap<>();
    assignment
        .files()
        .forEach(
            (scanId, files) -> lists.put(scanId, sentFiles.get(assignment.node()).encode(files)));
    return lists;
  }

  /** Lets the node of {@code attempt} fetch descriptors until {@link #endAttempt}. */
  void startAttempt(Attempt attempt) {
    Stage stage = attempt.task.stage;
    Map<Integer, List<FileVersion>> files = attempt.task.getAssignment().files();
    if (stage.slicedFiles != null) {
      files = new HashMap<>(files);
      files.put(requireNonNull(stage.partitionedScan).getFileListId(), stage.slicedFiles.files);
    }
    filesByRunningAttempt.put(attempt.getId(), files);
  }

  void endAttempt(Attempt attempt, boolean hasSucceeded) {
    filesByRunningAttempt.remove(attempt.getId());
    if (hasSucceeded) {
      SlicedFiles sliced = attempt.task.stage.slicedFiles;
      for (FileList list : attempt.request.files().values()) {
        // A node reads slices without the descriptors of their files.
        if (sliced == null || !list.equals(sliced.list)) {
          sentFiles
              .get(attempt.node)
              .acknowledge(list, computeNodeLimit(sentFiles.estimatedSize()));
        }
      }
    }
  }

  /** Returns the bytes of hints that each of {@code nodeCount} nodes may have. */
  static long computeNodeLimit(long nodeCount) {
    return HeapShare.SENT_FILES.getBytes() / Math.max(1, nodeCount);
  }

  private List<FileDescriptor> describeFiles(FetchFiles request) {
    return Arrays.stream(request.indexes())
        .mapToObj(getRunningFiles(request.attempt(), request.scanId())::get)
        .map(FileDescriptor::of)
        .toList();
  }

  private long[] listDeletedPositions(FetchDeletedPositions request) {
    return FileList.encodeInlinePositions(
        getRunningFiles(request.attempt(), request.scanId()), request.indexes());
  }

  private List<FileVersion> getRunningFiles(AttemptId attempt, int scanId) {
    Map<Integer, List<FileVersion>> files = filesByRunningAttempt.get(attempt);
    if (files == null) {
      throw WharfException.format(SqlState.QUERY_CANCELED, "attempt %s has ended", attempt);
    }
    return requireNonNull(files.get(scanId));
  }
}
