package io.wharf.exec.morsel;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides CPU time among users by stride scheduling, and each user's time by a {@link
 * FeedbackQueue}. A user has the weight of their lowest level, whatever their number of entries.
 * Not thread-safe.
 */
final class FairShareQueue<T> {
  private static final class UserQueue<T> {
    final FeedbackQueue<T> entries;
    int entryCount;
    long virtualTime;

    UserQueue(Comparator<T> firstLevelOrder) {
      entries = new FeedbackQueue<>(firstLevelOrder);
    }
  }

  /** Only the users with entries, or with a virtual time ahead of the current one. */
  private final Map<String, UserQueue<T>> queuesByUser = new LinkedHashMap<>();

  private final Comparator<T> firstLevelOrder;
  private long currentVirtualTime;
  private int entryCount;

  /** See {@link FeedbackQueue#FeedbackQueue}. */
  FairShareQueue(Comparator<T> firstLevelOrder) {
    this.firstLevelOrder = firstLevelOrder;
  }

  /** Adds an entry behind the others of its user and level or, if {@code goesFirst}, ahead. */
  void add(String userName, int level, T entry, boolean goesFirst) {
    UserQueue<T> user = activateUser(userName);
    if (goesFirst) {
      user.entries.addFirst(level, entry);
    } else {
      user.entries.add(level, entry);
    }
    user.entryCount++;
    entryCount++;
  }

  /** Records that an entry ran for {@code nanos}. Time without competition is free. */
  void charge(String userName, int level, long nanos) {
    if (entryCount == 0) {
      return;
    }
    UserQueue<T> user = activateUser(userName);
    user.entries.charge(level, nanos);
    int lowestLevel = 0;
    while (lowestLevel < level && user.entries.countEntries(lowestLevel) == 0) {
      lowestLevel++;
    }
    user.virtualTime += FeedbackQueue.computeStride(lowestLevel, nanos);
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  /** Returns whether the next entry of any user is below {@code level}. */
  boolean hasPreemptingEntry(int level) {
    return queuesByUser.values().stream()
        .anyMatch(user -> user.entryCount > 0 && user.entries.findNextLevel() < level);
  }

  /** Returns the user's next entry of level 0, or null if there is none. */
  @Nullable T peekFirstLevel(String userName) {
    UserQueue<T> user = queuesByUser.get(userName);
    return user == null ? null : user.entries.peekFirstLevel();
  }

  /** Returns the number of the user's entries in {@code maxLevel} and the lower levels. */
  int countEntries(String userName, int maxLevel) {
    UserQueue<T> user = queuesByUser.get(userName);
    return user == null ? 0 : user.entries.countEntries(maxLevel);
  }

  /** Returns null if the queue is empty. */
  @Nullable T poll() {
    UserQueue<T> next = null;
    for (UserQueue<T> user : queuesByUser.values()) {
      if (user.entryCount > 0 && (next == null || user.virtualTime - next.virtualTime < 0)) {
        next = user;
      }
    }
    if (next == null) {
      return null;
    }
    currentVirtualTime = next.virtualTime;
    queuesByUser
        .values()
        .removeIf(user -> user.entryCount == 0 && user.virtualTime - currentVirtualTime <= 0);
    next.entryCount--;
    entryCount--;
    return next.entries.poll();
  }

  /** An idle user accumulates no credit. */
  private UserQueue<T> activateUser(String userName) {
    return queuesByUser.computeIfAbsent(
        userName,
        _ -> {
          UserQueue<T> user = new UserQueue<>(firstLevelOrder);
          user.virtualTime = currentVirtualTime;
          return user;
        });
  }
}
