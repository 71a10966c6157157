package io.wharf.coordinator.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.rpc.Membership.Member;
import io.wharf.rpc.NodeAddress;
import io.wharf.vector.Hashing;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps files to the workers of one membership. Immutable.
 *
 * <p>A file hashes to a slot, and slots go to workers by rendezvous hashing with bounded load. So a
 * lookup costs one hash, and a worker that joins or leaves moves little more than its own share of
 * the caches.
 */
final class Placement {
  private static final int SLOT_COUNT = 1 << 14;
  private static final double MAX_RELATIVE_LOAD = 1.1;

  private final List<Member> members;
  private final long[] memberHashes;
  private final int[] ownerIndexes = new int[SLOT_COUNT];

  Placement(List<Member> members) {
    this.members = members;
    this.memberHashes =
        members.stream()
            .map(member -> member.address().toString().getBytes(UTF_8))
            .mapToLong(name -> Hashing.hashBytes(name, 0, name.length))
            .toArray();
    int[] loads = new int[members.size()];
    double maxLoad = MAX_RELATIVE_LOAD * SLOT_COUNT / members.size();
    for (int slot = 0; slot < SLOT_COUNT && !members.isEmpty(); slot++) {
      ownerIndexes[slot] = findBestIndex(slot, index -> loads[index] < maxLoad);
      loads[ownerIndexes[slot]]++;
    }
  }

  List<Member> getMembers() {
    return members;
  }

  /**
   * Returns the index in {@link #getMembers}, which is not empty, of the worker that caches a file.
   */
  int getOwnerIndex(long fileId) {
    return ownerIndexes[Hashing.toBucket(Hashing.mix(fileId), SLOT_COUNT)];
  }

  /**
   * Returns the first worker in the rendezvous order of {@code key} that is not excluded, or null
   * if all are.
   */
  @Nullable NodeAddress findWorker(long key, Set<NodeAddress> excluded) {
    int index =
        findBestIndex(key, candidate -> !excluded.contains(members.get(candidate).address()));
    return index < 0 ? null : members.get(index).address();
  }

  private int findBestIndex(long key, IntPredicate isEligible) {
    long keyHash = Hashing.mix(key + 1);
    int bestIndex = -1;
    long bestScore = Long.MIN_VALUE;
    for (int index = 0; index < memberHashes.length; index++) {
      long score = Hashing.mix(keyHash ^ memberHashes[index]);
      if (score >= bestScore && isEligible.test(index)) {
        bestIndex = index;
        bestScore = score;
      }
    }
    return bestIndex;
  }
}
