package io.wharf.exec.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the small files that a node scans to {@link FileBundle}s. Thread-safe.
 *
 * <p>Invariant: {@link #bundleFiles} puts each listed file into exactly one selection or leaves it
 * single, whatever concurrent scans do. The assignment only decides how much is found in the cache.
 */
public final class FileBundler {
  private static final int MAX_FILE_ROW_COUNT = CachedFile.MAX_SEGMENT_ROWS / 16;

  /** A scan that lists less than one in this many of a bundle's files reads them one by one. */
  private static final int SPARSE_SELECTION_RATIO = 4;

  /**
   * Statistics may exclude a file from one scan, but one that this many consecutive scans omit has
   * probably left the table or the node.
   */
  private static final int MAX_PARTIAL_SCAN_COUNT = 8;

  /** Files leave tables without notice, so a bundle that no scan uses for this long is dropped. */
  private static final Duration RETENTION = Duration.ofHours(6);

  /** A file's entry here, and its descriptor, which the bundle keeps alive. */
  private static final int BYTES_PER_FILE = 1024;

  private record Member(FileBundle bundle, int index) {}

  /** The files of one bundle that a scan lists. */
  public static final class Selection {
    public final FileBundle bundle;
    final @Nullable FileVersion[] versions;
    private int fileCount;

    private Selection(FileBundle bundle) {
      this.bundle = bundle;
      versions = new FileVersion[bundle.getFileCount()];
    }

    public int getFileCount() {
      return fileCount;
    }

    public boolean isComplete() {
      return fileCount == versions.length;
    }

    public List<FileVersion> listFiles() {
      return Arrays.stream(versions).filter(Objects::nonNull).toList();
    }
  }

  private final Map<Long, Member> membersByFileId = new ConcurrentHashMap<>();
  private final Cache<FileBundle, Boolean> bundles;
  private final ByteBoundedCache columns;
  private final ReentrantLock creationLock = new ReentrantLock();

  /**
   * Creates a bundler that tracks as many files as have descriptors of {@code maxBytes}.
   *
   * @param columns holds the bundles' columns, which leave it with their bundle
   */
  FileBundler(long maxBytes, ByteBoundedCache columns) {
    this.columns = columns;
    bundles =
        Caffeine.newBuilder()
            .expireAfterAccess(RETENTION)
            .maximumWeight(maxBytes / BYTES_PER_FILE)
            .executor(Runnable::run)
            .<FileBundle, Boolean>weigher((bundle, _) -> bundle.getFileCount())
            .removalListener((bundle, _, _) -> forgetBundle(requireNonNull(bundle)))
            .build();
  }

  public static boolean isSmall(DataFile file) {
    return file.rowCount() <= MAX_FILE_ROW_COUNT;
  }

  /** Tiny files are short-lived, and have a cached form of their own. */
  public static boolean canBundle(FileVersion version) {
    DataFile file = version.file();
    return isSmall(file) && version.committed() && !TinyFile.isTiny(file);
  }

  /**
   * Returns the bundles of {@code files}, which are distinct and pass {@link #canBundle}, and adds
   * the others to {@code singleFiles}.
   */
  public List<Selection> bundleFiles(List<FileVersion> files, List<FileVersion> singleFiles) {
    if (!FastPath.FILE_BUNDLE.admits(files.size())) {
      singleFiles.addAll(files);
      return List.of();
    }
    Map<FileBundle, Selection> selections = new LinkedHashMap<>();
    for (List<FileVersion> partition : groupByPartition(selectMembers(files, selections))) {
      if (!FastPath.FILE_BUNDLE.tryUse(partition.size())) {
        singleFiles.addAll(partition);
      } else {
        createBundles(partition);
        singleFiles.addAll(selectMembers(partition, selections));
      }
    }
    List<Selection> denseSelections = new ArrayList<>();
    for (Selection selection : selections.values()) {
      if (selection.fileCount * SPARSE_SELECTION_RATIO < selection.versions.length) {
        singleFiles.addAll(selection.listFiles());
        continue;
      }
      denseSelections.add(selection);
      Boolean _ = bundles.getIfPresent(selection.bundle);
      if (selection.isComplete()) {
        selection.bundle.partialScanCount.set(0);
      } else if (selection.bundle.partialScanCount.incrementAndGet() >= MAX_PARTIAL_SCAN_COUNT) {
        dissolve(selection.bundle);
      }
    }
    return denseSelections;
  }

  /** Lets later scans assign the files of {@code bundle} anew. */
  public void dissolve(FileBundle bundle) {
    bundles.invalidate(bundle);
  }

  void dissolveAll() {
    bundles.invalidateAll();
  }

  /** Adds the files that have a bundle to {@code selections}, and returns the others. */
  private List<FileVersion> selectMembers(
      List<FileVersion> files, Map<FileBundle, Selection> selections) {
    List<FileVersion> others = new ArrayList<>();
    Selection selection = null;
    int nextIndex = 0;
    for (FileVersion version : files) {
      long fileId = version.file().id();
      // Scans list files in a stable order, so most follow their predecessor and need no lookup.
      if (selection == null || !selection.bundle.hasFileAt(nextIndex, fileId)) {
        Member member = membersByFileId.get(fileId);
        if (member == null) {
          others.add(version);
          continue;
        }
        selection = selections.computeIfAbsent(member.bundle(), Selection::new);
        nextIndex = member.index();
      }
      selection.versions[nextIndex++] = version;
      selection.fileCount++;
    }
    return others;
  }

  private static Collection<List<FileVersion>> groupByPartition(List<FileVersion> files) {
    Map<List<Value>, List<FileVersion>> partitions = new LinkedHashMap<>();
    for (FileVersion version : files) {
      partitions
          .computeIfAbsent(version.file().partitionValues(), _ -> new ArrayList<>())
          .add(version);
    }
    return partitions.values();
  }

  /** Divides the files that still have no bundle into consecutive groups of similar size. */
  private void createBundles(List<FileVersion> partition) {
    creationLock.lock();
    try {
      List<DataFile> files =
          partition.stream()
              .map(FileVersion::file)
              .filter(file -> !membersByFileId.containsKey(file.id()))
              .toList();
      long rowCount = files.stream().mapToLong(DataFile::rowCount).sum();
      long targetRowCount =
          rowCount / (1 + rowCount / (CachedFile.MAX_SEGMENT_ROWS - MAX_FILE_ROW_COUNT));
      int start = 0;
      int groupRowCount = 0;
      for (int end = 1; end <= files.size(); end++) {
        groupRowCount += files.get(end - 1).rowCount();
        if (groupRowCount >= targetRowCount || end == files.size()) {
          addBundle(new FileBundle(files.subList(start, end)));
          start = end;
          groupRowCount = 0;
        }
      }
    } finally {
      creationLock.unlock();
    }
  }

  private void addBundle(FileBundle bundle) {
    for (int index = 0; index < bundle.getFileCount(); index++) {
      membersByFileId.put(bundle.getFiles().get(index).id(), new Member(bundle, index));
    }
    bundles.put(bundle, true);
  }

  private void forgetBundle(FileBundle bundle) {
    bundle.listColumnKeys().forEach(columns::remove);
    for (int index = 0; index < bundle.getFileCount(); index++) {
      membersByFileId.remove(bundle.getFiles().get(index).id(), new Member(bundle, index));
    }
  }
}
