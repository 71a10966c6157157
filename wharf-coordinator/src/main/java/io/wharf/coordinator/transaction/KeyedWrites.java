package io.wharf.coordinator.transaction;

import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.StoredWrites;
import io.wharf.table.model.StoredWrites.Repetition;
import io.wharf.table.model.StoredWrites.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The writing statements of one run of a keyed transaction, with a chained digest. */
final class KeyedWrites {
  private record Write(long checksum, String digest, Result result, Set<Long> targetIds) {}

  /** Makes the digests of equal writes under two keys differ. */
  private final String salt;

  private final List<Write> writes = new ArrayList<>();
  private final List<Write> discardedWrites = new ArrayList<>();

  KeyedWrites(String salt) {
    this.salt = salt;
  }

  /** Returns the number of writes that are not discarded. */
  int getCount() {
    return writes.size();
  }

  /** Returns whether there is no write, not even a discarded one. */
  boolean isEmpty() {
    return writes.isEmpty() && discardedWrites.isEmpty();
  }

  /** Returns the digest of the writes that are not discarded. */
  String getDigest() {
    return writes.isEmpty() ? salt : writes.getLast().digest();
  }

  /** Identifies {@code statementDigest} as the next write. */
  long computeChecksum(String statementDigest) {
    return ByteBuffer.wrap(DigestBuilder.computeBytes(getDigest() + statementDigest)).getLong();
  }

  void addWrite(String statementDigest, String inputDigest, Result result, Set<Long> targetIds) {
    writes.add(
        new Write(
            computeChecksum(statementDigest),
            DigestBuilder.computeDigest(getDigest(), statementDigest, inputDigest),
            result,
            targetIds));
  }

  /** Discards all writes but the first {@code count}. */
  void discardAfter(int count) {
    List<Write> laterWrites = writes.subList(count, writes.size());
    // Beyond this count, the results are too large to store in any case.
    if (discardedWrites.size() <= StoredWrites.MAX_BYTES) {
      discardedWrites.addAll(laterWrites);
    }
    laterWrites.clear();
  }

  /** Returns null if the results are too large to store. */
  @Nullable StoredWrites toStoredForm(Set<Long> droppedTableIds) {
    Map<Result, Integer> indexes = new LinkedHashMap<>();
    ToIntFunction<Write> getResultIndex =
        write -> indexes.computeIfAbsent(write.result(), _ -> indexes.size());
    List<Repetition> repetitions = new ArrayList<>();
    for (Write write : writes) {
      int index = getResultIndex.applyAsInt(write);
      boolean repeatsLast = !repetitions.isEmpty() && repetitions.getLast().resultIndex() == index;
      repetitions.add(
          new Repetition(index, repeatsLast ? repetitions.removeLast().count() + 1 : 1));
    }
    List<StoredWrites.Discarded> discarded =
        discardedWrites.stream()
            .map(
                write ->
                    new StoredWrites.Discarded(write.checksum(), getResultIndex.applyAsInt(write)))
            .toList();
    StoredWrites stored =
        new StoredWrites(
            List.copyOf(indexes.keySet()),
            List.copyOf(repetitions),
            writes.stream().limit(StoredWrites.MAX_CHECKSUM_COUNT).map(Write::checksum).toList(),
            discarded,
            writes.stream()
                .flatMap(write -> write.targetIds().stream())
                .filter(tableId -> !droppedTableIds.contains(tableId))
                .distinct()
                .toList());
    return stored.estimateBytes() <= StoredWrites.MAX_BYTES ? stored : null;
  }
}
