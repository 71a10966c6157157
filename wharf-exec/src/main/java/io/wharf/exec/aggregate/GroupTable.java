package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.Gatherer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct keys of its input from 0. Not thread-safe.
 *
 * <p>A hash table is the authority. In front of it, an array caches ids by the keys' dense code. A
 * layout gets its array only after enough rows to pay for clearing it, so small files with their
 * own dictionaries cost one hash lookup for each row. While the array has every group of its
 * layout, a miss proves that a key is new, and the key is not hashed.
 */
public final class GroupTable {
  private static final int MAX_CODES_PER_ROW = 8;
  private static final int MAX_CODES_PER_GROUP = 2;
  private static final int UNKNOWN = -1;
  private static final int PENDING = -2;

  private final KeyHashTable hashTable;
  private final DenseKeyEncoder encoder;
  private final Gatherer[] gatherers;
  private final GroupIds groups = new GroupIds();

  /** Null until a composite key has no dense layout. */
  private @Nullable DependentKeyCache dependentKeys;

  private long layoutVersion = -1;
  private long layoutRowCount;
  private boolean cacheValid;

  /** The number of groups if the cache has every one that has a code, and otherwise -1. */
  private int cachedGroupCount = -1;

  private int[] idsByCode = {};
  private int[] ids = {};
  private int[] missedRows = {};
  private int[] missedIds = {};

  public GroupTable(List<Type> keyTypes) {
    this(keyTypes, new BatchBuilder(keyTypes));
  }

  private GroupTable(List<Type> keyTypes, BatchBuilder keys) {
    hashTable = new KeyHashTable(keyTypes, keys);
    encoder = new DenseKeyEncoder(keyTypes.size());
    gatherers = Gatherer.createArray(keyTypes.size());
  }

  /** Returns a table whose {@link #getKeys} may refer to the dictionaries of its input. */
  static GroupTable createKeepingDictionaries(List<Type> keyTypes) {
    return new GroupTable(keyTypes, BatchBuilder.createKeepingDictionaries(keyTypes));
  }

  public int getGroupCount() {
    return hashTable.getKeyCount();
  }

  /** Returns the keys in the order of their ids, valid until the next {@link #assignGroups}. */
  public Batch getKeys() {
    return hashTable.getKeys();
  }

  public long getRetainedBytes() {
    return hashTable.getRetainedBytes()
        + 4L * idsByCode.length
        + (dependentKeys == null ? 0 : dependentKeys.getRetainedBytes());
  }

  /** Returns the group of each row of {@code keys}, valid until the next call. */
  public GroupIds assignGroups(Batch keys) {
    int rowCount = keys.rowCount();
    ids = Buffers.reserve(ids, rowCount);
    int codeCount = FastPath.DENSE_GROUPING.admits(rowCount) ? encoder.updateLayout(keys) : 0;
    if (codeCount == 0 || !FastPath.DENSE_GROUPING.recordUseIf(prepareCache(codeCount, rowCount))) {
      assignSparseIds(keys);
    } else if (codeCount == 1) {
      if (idsByCode[0] == UNKNOWN) {
        hashTable.assignIds(new Batch(1, keys.columns()), idsByCode);
      }
      return groups.setConstant(ids, idsByCode[0], rowCount, getGroupCount());
    } else if (GroupIds.areFewSlots(codeCount, rowCount)
        && codeCount <= MAX_CODES_PER_GROUP * getGroupCount()) {
      int[] codes = encoder.encode(keys);
      groups.setCodes(ids, codes, codeCount, idsByCode, rowCount);
      if (hasUnknownCode(codeCount)) {
        resolveMisses(keys, codes);
      }
      return groups.setGroupCount(getGroupCount());
    } else {
      int[] codes = encoder.encode(keys);
      if (!translateCodes(codes, rowCount)) {
        resolveMisses(keys, codes);
        translateCodes(codes, rowCount);
      }
    }
    return groups.set(ids, rowCount, getGroupCount());
  }

  private void assignSparseIds(Batch keys) {
    if (FastPath.DEPENDENT_KEY_GROUPING.admits(keys.rowCount()) && gatherers.length > 1) {
      dependentKeys =
          dependentKeys == null ? new DependentKeyCache(gatherers.length) : dependentKeys;
      if (dependentKeys.tryAssignIds(hashTable, keys, ids)) {
        FastPath.DEPENDENT_KEY_GROUPING.recordUse();
        return;
      }
    }
    hashTable.assignIds(keys, ids);
  }

  /** Removes all groups and keeps the memory. */
  void clear() {
    dependentKeys = null;
    hashTable.clear();
    layoutRowCount = 0;
    cacheValid = false;
  }

  /** Returns the result of the last {@link #assignGroups}. */
  GroupIds getLastGroups() {
    return groups;
  }

  private boolean prepareCache(int codeCount, int rowCount) {
    if (layoutVersion != encoder.getLayoutVersion()) {
      layoutVersion = encoder.getLayoutVersion();
      layoutRowCount = 0;
      cacheValid = false;
    }
    layoutRowCount += rowCount;
    if (!cacheValid && codeCount <= MAX_CODES_PER_ROW * layoutRowCount) {
      if (idsByCode.length < codeCount) {
        idsByCode = new int[codeCount];
      }
      Arrays.fill(idsByCode, 0, codeCount, UNKNOWN);
      cacheValid = true;
      cachedGroupCount = tryCacheAllGroups(codeCount) ? getGroupCount() : -1;
    }
    return cacheValid;
  }

  private boolean tryCacheAllGroups(int codeCount) {
    return FastPath.UNHASHED_GROUPING.admits(codeCount)
        && getGroupCount() <= MAX_CODES_PER_ROW * layoutRowCount
        && FastPath.UNHASHED_GROUPING.recordUseIf(encoder.tryStoreIds(getKeys(), idsByCode));
  }

  /** Returns whether a row of {@link #groups} has a code without an id. */
  private boolean hasUnknownCode(int codeCount) {
    for (int code = 0; code < codeCount; code++) {
      if (idsByCode[code] == UNKNOWN && groups.countRows()[code] > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if a code has no id yet. */
  private boolean translateCodes(int[] codes, int rowCount) {
    int[] cache = idsByCode;
    int[] result = ids;
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      int id = cache[codes[row]];
      result[row] = id;
      signs |= id;
    }
    return signs >= 0;
  }

  private void resolveMisses(Batch keys, int[] codes) {
    missedRows = Buffers.reserve(missedRows, keys.rowCount());
    int missCount = 0;
    for (int row = 0; row < keys.rowCount(); row++) {
      if (idsByCode[codes[row]] == UNKNOWN) {
        idsByCode[codes[row]] = PENDING;
        missedRows[missCount++] = row;
      }
    }
    // Groups that were added through the hash table make the counts differ.
    if (cachedGroupCount == getGroupCount()) {
      for (int i = 0; i < missCount; i++) {
        idsByCode[codes[missedRows[i]]] = cachedGroupCount++;
      }
      hashTable.appendNewKeys(keys, missedRows, missCount);
      return;
    }
    missedIds = Buffers.reserve(missedIds, missCount);
    hashTable.assignIds(Gatherer.gatherBatch(gatherers, keys, missedRows, 0, missCount), missedIds);
    for (int i = 0; i < missCount; i++) {
      idsByCode[codes[missedRows[i]]] = missedIds[i];
    }
  }
}
