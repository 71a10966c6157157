package io.wharf.exec.morsel;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A multi-level queue with stride scheduling: while two adjacent levels both have entries, the
 * lower one receives four times the CPU time of the higher. No level starves. Not thread-safe.
 */
final class FeedbackQueue<T> {
  static final int NO_LEVEL = -1;

  /** Each poll compares all entries of level 0, so more are served by their position. */
  static final int MAX_ORDERED_ENTRY_COUNT = 512;

  private final List<ArrayDeque<T>> levels =
      Stream.generate(ArrayDeque<T>::new).limit(CpuAccount.LEVEL_COUNT).toList();
  private final long[] virtualTimes = new long[CpuAccount.LEVEL_COUNT];
  private final Comparator<T> firstLevelOrder;
  private long currentVirtualTime;

  /**
   * Creates a queue whose level 0 is served in {@code firstLevelOrder}, which may change while
   * entries wait. Equal entries, and those of the other levels, are served by their position.
   */
  FeedbackQueue(Comparator<T> firstLevelOrder) {
    this.firstLevelOrder = firstLevelOrder;
  }

  void add(int level, T entry) {
    activateLevel(level).addLast(entry);
  }

  /** Adds an entry ahead of the others of its level. */
  void addFirst(int level, T entry) {
    activateLevel(level).addFirst(entry);
  }

  private ArrayDeque<T> activateLevel(int level) {
    // An idle level accumulates no credit.
    if (virtualTimes[level] - currentVirtualTime < 0) {
      virtualTimes[level] = currentVirtualTime;
    }
    return levels.get(level);
  }

  /** Returns the virtual time that a run of {@code nanos} costs at {@code level}. */
  static long computeStride(int level, long nanos) {
    return nanos << (2 * level);
  }

  /** Records that an entry of {@code level} ran for {@code nanos}. */
  void charge(int level, long nanos) {
    virtualTimes[level] += computeStride(level, nanos);
    // A level that ran without competition accumulates no debt.
    int nextLevel = findNextLevel();
    if (nextLevel == NO_LEVEL && virtualTimes[level] - currentVirtualTime > 0) {
      currentVirtualTime = virtualTimes[level];
    }
  }

  /** Returns the level that {@link #poll} would take from, or {@link #NO_LEVEL}. */
  int findNextLevel() {
    int nextLevel = NO_LEVEL;
    for (int level = 0; level < virtualTimes.length; level++) {
      if (!levels.get(level).isEmpty()
          && (nextLevel == NO_LEVEL || virtualTimes[level] - virtualTimes[nextLevel] < 0)) {
        nextLevel = level;
      }
    }
    return nextLevel;
  }

  /** Returns the number of entries in {@code maxLevel} and the lower levels. */
  int countEntries(int maxLevel) {
    int count = 0;
    for (int level = 0; level <= maxLevel; level++) {
      count += levels.get(level).size();
    }
    return count;
  }

  /** Returns null if the queue is empty. */
  @Nullable T poll() {
    int level = findNextLevel();
    if (level == NO_LEVEL) {
      return null;
    }
    if (virtualTimes[level] - currentVirtualTime > 0) {
      currentVirtualTime = virtualTimes[level];
    }
    if (level > 0) {
      return levels.get(level).poll();
    }
    T next = peekFirstLevel();
    levels.getFirst().remove(next);
    return next;
  }

  /** Returns the next entry of level 0, or null if it has none. */
  @Nullable T peekFirstLevel() {
    ArrayDeque<T> entries = levels.getFirst();
    return entries.isEmpty() || entries.size() > MAX_ORDERED_ENTRY_COUNT
        ? entries.peek()
        : Collections.min(entries, firstLevelOrder);
  }
}
