package io.wharf.coordinator.adopt;

import io.wharf.exec.adopt.SmallestHashes;
import io.wharf.table.FileLedger;
import io.wharf.table.model.LoadedFile;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Recognizes new files that contain an adopted one, as the outputs of a compaction do, whatever has
 * happened to those rows in the table. The ledger has a marker for each prefix of an adopted file's
 * three smallest row hashes, which are also among the smallest of the outputs. Not thread-safe.
 */
final class ContainedFiles {
  /** Files that repeat a tenth of another have its three rows with a probability of 1 in 1,000. */
  private static final int MARKED_ROW_COUNT = 3;

  private static final int MAX_STATEMENT_HASH_COUNT = 16_384;

  /** Each is looked up again whenever the transaction is validated. */
  private static final int MAX_VALIDATED_HASH_COUNT = 4096;

  private final FileLedger ledger;
  private final long tableId;
  private final Set<Long> containingIds = new HashSet<>();

  /** The smallest hashes of all new files, since a compaction may divide a file's rows. */
  private final NavigableMap<Long, Long> fileIdsByHash = new TreeMap<>();

  private final Set<Long> repeatedHashes = new HashSet<>();

  ContainedFiles(FileLedger ledger, long tableId) {
    this.ledger = ledger;
    this.tableId = tableId;
  }

  /** Returns the markers of a file with the ascending row hashes {@code smallestHashes}. */
  static List<UUID> createMarkers(long[] smallestHashes) {
    List<UUID> markers = new ArrayList<>();
    long prefixHash = 0;
    for (int index = 0; index < Math.min(MARKED_ROW_COUNT, smallestHashes.length); index++) {
      prefixHash = extendPrefix(prefixHash, smallestHashes[index]);
      markers.add(createMarker(prefixHash));
    }
    return markers;
  }

  void addFile(long fileId, long[] smallestHashes) {
    if (ledger.hasAdoptedFiles(tableId)
        && findMarkedRows(smallestHashes, 0, 0, new ArrayList<>())) {
      containingIds.add(fileId);
    }
    for (long hash : smallestHashes) {
      if (fileIdsByHash.size() == MAX_STATEMENT_HASH_COUNT && hash > fileIdsByHash.lastKey()) {
        break;
      }
      if (fileIdsByHash.putIfAbsent(hash, fileId) != null) {
        repeatedHashes.add(hash);
      } else if (fileIdsByHash.size() > MAX_STATEMENT_HASH_COUNT) {
        repeatedHashes.remove(fileIdsByHash.pollLastEntry().getKey());
      }
    }
  }

  /** Returns the added files that have all marked rows of an adopted file, alone or together. */
  Set<Long> findContainingFiles() {
    Set<Long> fileIds = new HashSet<>(containingIds);
    List<Long> markedHashes = new ArrayList<>();
    long[] hashes = fileIdsByHash.keySet().stream().mapToLong(Long::longValue).toArray();
    if (!SmallestHashes.repeatsByChance(repeatedHashes.size(), hashes.length)
        && findMarkedRows(hashes, 0, 0, markedHashes)) {
      markedHashes.stream().map(fileIdsByHash::get).forEach(fileIds::add);
    }
    return fileIds;
  }

  /**
   * Returns the markers that the concurrent adoption of a file would record, if its first marked
   * row is among the smallest hashes of the added files.
   */
  List<UUID> listFirstMarkers() {
    return fileIdsByHash.keySet().stream()
        .limit(MAX_VALIDATED_HASH_COUNT)
        .map(hash -> createMarker(extendPrefix(0, hash)))
        .toList();
  }

  /** Tries to complete {@code prefix} from {@code hashes}, starting at {@code startIndex}. */
  private boolean findMarkedRows(
      long[] hashes, int startIndex, long prefixHash, List<Long> prefix) {
    if (prefix.size() == MARKED_ROW_COUNT) {
      return true;
    }
    for (int index = startIndex; index < hashes.length; index++) {
      long extendedHash = extendPrefix(prefixHash, hashes[index]);
      if (ledger.mayHaveLoaded(tableId, createMarker(extendedHash))) {
        prefix.add(hashes[index]);
        if (findMarkedRows(hashes, index + 1, extendedHash, prefix)) {
          return true;
        }
        prefix.removeLast();
      }
    }
    return false;
  }

  private static long extendPrefix(long prefixHash, long rowHash) {
    return Hashing.mix(prefixHash + rowHash);
  }

  private static UUID createMarker(long prefixHash) {
    return LoadedFile.createRowMarker(new UUID(Hashing.mix(prefixHash), prefixHash));
  }
}
