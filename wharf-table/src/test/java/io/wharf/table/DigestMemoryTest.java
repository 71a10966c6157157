package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.commit.CatalogRead;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.PackedDigests;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One ADD FILES has millions of digests, so a commit must not hold an object for each. */
class DigestMemoryTest {
  @Test
  void additionRetainsNoEarlierDigest() {
    int digestCount = 5000;
    List<WeakReference<UUID>> references = new ArrayList<>();
    AtomicLong maxLiveCount = new AtomicLong();
    List<UUID> digests =
        new AbstractList<>() {
          @Override
          public UUID get(int index) {
            if (index == digestCount - 1) {
              System.gc();
              maxLiveCount.accumulateAndGet(
                  references.stream().filter(reference -> !reference.refersTo(null)).count(),
                  Math::max);
            }
            UUID digest = new UUID(index, index);
            references.add(new WeakReference<>(digest));
            return digest;
          }

          @Override
          public int size() {
            return digestCount;
          }
        };

    assertThat(DigestSet.EMPTY.addAll(digests).getSize()).isEqualTo(digestCount);
    assertThat(maxLiveCount).hasValueLessThan(digestCount / 2);
  }

  @Test
  void requestAndLedgerGetPackedDigests() {
    List<UUID> digests = List.of(new UUID(1, 2), new UUID(3, 4), new UUID(5, 6));
    LoadedFile file = new LoadedFile(digests.getFirst(), digests.subList(1, 3), null, null, false);

    assertThat(new CatalogRead.AbsentDigests(1, digests).digests())
        .isInstanceOf(PackedDigests.class)
        .isEqualTo(digests);
    assertThat(LoadedFile.listDigests(List.of(file)))
        .isInstanceOf(PackedDigests.class)
        .isEqualTo(digests);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void repeatedDigestsAreAddedOnce(int batchSize) {
    Random random = new Random(batchSize);
    Set<UUID> expected = new HashSet<>();
    DigestSet digests = DigestSet.EMPTY;
    for (int size : new int[] {batchSize, batchSize, 3}) {
      List<UUID> batch =
          Stream.generate(() -> new UUID(random.nextInt(batchSize / 2), random.nextInt(3)))
              .limit(size)
              .toList();
      digests = digests.addAll(batch);
      expected.addAll(batch);

      assertThat(digests.getSize()).isEqualTo(expected.size());
      assertThat(digests.listDigests().stream().sorted().toList())
          .isEqualTo(expected.stream().sorted().toList());
      assertThat(expected).allMatch(digests::contains);
    }
  }
}
