package io.wharf.iceberg;

import io.wharf.iceberg.ManifestEncoder.StoredManifest;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestContent;

/**
 * The data manifests or the delete manifests of the newest publication. Not thread-safe.
 *
 * <p>Invariant: each file is in one manifest, whose weight is bounded. An update rewrites only the
 * manifests with a changed entry and the small ones, so its writes do not grow with the table.
 */
final class ManifestSet {
  private static final int MAX_WEIGHT = 1024;
  private static final int MIN_WEIGHT = MAX_WEIGHT / 8;

  /** A vector with this many positions costs about as much to write as one entry. */
  private static final int POSITIONS_PER_WEIGHT = 1024;

  private static final class Manifest {
    final StoredManifest stored;
    final long[] fileIds;
    final long weight;

    /** The entries that the running update found unchanged. */
    final List<FileVersion> unchangedFiles = new ArrayList<>();

    Manifest(StoredManifest stored, long[] fileIds, long weight) {
      this.stored = stored;
      this.fileIds = fileIds;
      this.weight = weight;
    }
  }

  /** With a file's id, the other components identify the content of its entry. */
  private record Entry(
      Manifest manifest, int deletedRowCount, boolean omitsBounds, PublishedSchema schema) {}

  private final ManifestContent content;
  private final Set<Manifest> manifests = new LinkedHashSet<>();
  private final Map<Long, Entry> entriesByFileId = new HashMap<>();

  ManifestSet(ManifestContent content) {
    this.content = content;
  }

  List<StoredManifest> listManifests() {
    return manifests.stream().map(manifest -> manifest.stored).toList();
  }

  /**
   * Makes the manifests describe {@code files}, and returns the objects that are no longer needed.
   * The set must be discarded if this throws.
   */
  List<String> update(List<FileVersion> files, ManifestEncoder encoder, Executor executor) {
    List<FileVersion> pendingFiles = new ArrayList<>();
    for (FileVersion file : files) {
      Entry entry = entriesByFileId.get(file.file().id());
      if (entry != null
          && entry.schema().equals(encoder.schema())
          && entry.deletedRowCount() == getDeletedRowCount(file)
          && entry.omitsBounds() == omitsBounds(file, encoder)) {
        entry.manifest().unchangedFiles.add(file);
      } else {
        pendingFiles.add(file);
      }
    }
    List<String> replacedNames = removeOutdatedManifests(pendingFiles);
    pendingFiles.sort(
        (left, right) -> encoder.schema().comparePartitions(left.file(), right.file()));
    List<List<FileVersion>> groups =
        pendingFiles.stream()
            .collect(
                Collectors.groupingBy(
                    file -> encoder.schema().getSpec(file.file()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()
            .stream()
            .flatMap(specFiles -> divideFiles(specFiles).stream())
            .toList();
    List<CompletableFuture<StoredManifest>> writes =
        groups.stream()
            .map(
                group ->
                    CompletableFuture.supplyAsync(
                        () -> encoder.writeManifest(content, group), executor))
            .toList();
    for (int i = 0; i < groups.size(); i++) {
      addManifest(writes.get(i).join(), groups.get(i), encoder);
    }
    return replacedNames;
  }

  /** Moves the unchanged files of the removed manifests to {@code pendingFiles}. */
  private List<String> removeOutdatedManifests(List<FileVersion> pendingFiles) {
    boolean mergesSmallManifests = !pendingFiles.isEmpty();
    List<String> replacedNames = new ArrayList<>();
    for (Manifest manifest : List.copyOf(manifests)) {
      if (manifest.unchangedFiles.size() < manifest.fileIds.length
          || (mergesSmallManifests && manifest.weight < MIN_WEIGHT)) {
        manifests.remove(manifest);
        Arrays.stream(manifest.fileIds).forEach(entriesByFileId::remove);
        pendingFiles.addAll(manifest.unchangedFiles);
        replacedNames.addAll(manifest.stored.objectNames());
      }
      manifest.unchangedFiles.clear();
    }
    return replacedNames;
  }

  private void addManifest(
      StoredManifest stored, List<FileVersion> files, ManifestEncoder encoder) {
    Manifest manifest =
        new Manifest(
            stored,
            files.stream().mapToLong(file -> file.file().id()).toArray(),
            files.stream().mapToLong(this::computeWeight).sum());
    manifests.add(manifest);
    files.forEach(
        file ->
            entriesByFileId.put(
                file.file().id(),
                new Entry(
                    manifest,
                    getDeletedRowCount(file),
                    omitsBounds(file, encoder),
                    encoder.schema())));
  }

  private List<List<FileVersion>> divideFiles(List<FileVersion> files) {
    List<List<FileVersion>> groups = new ArrayList<>();
    int start = 0;
    int weight = 0;
    for (int end = 1; end <= files.size(); end++) {
      weight += computeWeight(files.get(end - 1));
      if (weight >= MAX_WEIGHT || end == files.size()) {
        groups.add(files.subList(start, end));
        start = end;
        weight = 0;
      }
    }
    return groups;
  }

  private int computeWeight(FileVersion file) {
    return 1 + getDeletedRowCount(file) / POSITIONS_PER_WEIGHT;
  }

  private int getDeletedRowCount(FileVersion file) {
    return content == ManifestContent.DATA ? 0 : file.deleted().cardinality();
  }

  private boolean omitsBounds(FileVersion file, ManifestEncoder encoder) {
    return content == ManifestContent.DATA && encoder.erasedFileIds().contains(file.file().id());
  }
}
