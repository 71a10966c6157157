package io.wharf.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.storage.ObjectStore.ObjectInfo;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The guarantees of every {@link ObjectStore}. */
abstract class ObjectStoreContract {
  ObjectStore store;

  abstract ObjectStore openEmptyStore() throws IOException;

  @BeforeEach
  void openStore() throws IOException {
    store = openEmptyStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  void putText(String name, String text) throws IOException {
    store.put(name, List.of(ByteBuffer.wrap(text.getBytes(UTF_8))));
  }

  @Test
  void passesTheStartUpCheckAndKeepsNothingOfIt() throws IOException {
    ObjectStores.verifyPutIfAbsent(store);
    store.removeAbandonedWrites(Duration.ZERO);

    assertThat(store.list("")).isEmpty();
  }

  @Test
  void deletesBatchWithAbsentNames() throws IOException {
    for (String name : List.of("data/1/a", "data/1/b&<c", "data/2/a", "log/1")) {
      putText(name, name);
    }

    store.deleteAll(List.of());
    store.deleteAll(List.of("data/1/b&<c", "data/3/absent", "data/2/a"));

    assertThat(store.list(""))
        .extracting(ObjectStore.ObjectInfo::name)
        .containsExactly("data/1/a", "log/1");
  }

  @Test
  void replacesOnlyTheExpectedContent() throws IOException {
    byte[] first = "first".getBytes(UTF_8);
    byte[] second = "second".getBytes(UTF_8);
    assertThat(store.replaceIfEqual("log/1", first, second)).isFalse();
    assertThat(store.get("log/1")).isNull();
    putText("log/1", "first");
    assertThat(store.replaceIfEqual("log/1", first, second)).isTrue();
    assertThat(store.replaceIfEqual("log/1", first, first)).isFalse();
    assertThat(store.get("log/1")).isEqualTo(second);
  }

  @Test
  void racingReplacementsLoseNoUpdate() throws Exception {
    int writerCount = 24;
    putText("log/1", "x".repeat(writerCount));
    List<Callable<Void>> writers = new ArrayList<>();
    for (int writer = 0; writer < writerCount; writer++) {
      int index = writer;
      writers.add(
          () -> {
            byte[] current;
            byte[] updated;
            do {
              current = store.getExisting("log/1");
              updated = current.clone();
              updated[index] = '-';
            } while (!store.replaceIfEqual("log/1", current, updated));
            return null;
          });
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      for (Future<Void> result : executor.invokeAll(writers)) {
        result.get();
      }
    }
    assertThat(store.get("log/1")).asString(UTF_8).isEqualTo("-".repeat(writerCount));
  }

  @Test
  void runningWritesSurviveRemovalOfAbandonedOnes() throws Exception {
    byte[] content = new byte[20 << 20];
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Boolean> writes =
          executor.submit(
              () -> {
                store.put("data/1", List.of(ByteBuffer.wrap(content)));
                return store.putIfAbsent("log/1", content);
              });
      for (int removal = 0; removal < 7; removal++) {
        Thread.sleep(1L << removal);
        store.removeAbandonedWrites(Duration.ZERO);
      }
      assertThat(writes.get()).isTrue();
    }
    assertThat(store.list("")).map(ObjectInfo::size).containsExactly(20L << 20, 20L << 20);
  }

  @Test
  void racingCreatorsHaveOneWinnerWhoseContentAllOfThemRead() throws Exception {
    int writerCount = 8;
    try (ExecutorService executor = Executors.newFixedThreadPool(writerCount)) {
      for (int sequence = 0; sequence < 15; sequence++) {
        String name = "log/" + sequence;
        CyclicBarrier barrier = new CyclicBarrier(writerCount);
        List<Callable<Boolean>> writers = new ArrayList<>();
        for (int writer = 0; writer < writerCount; writer++) {
          byte[] content = ("writer " + writer).repeat(500).getBytes(UTF_8);
          writers.add(
              () -> {
                barrier.await();
                boolean created = store.putIfAbsent(name, content);
                byte[] stored = store.get(name);
                assertThat(stored).hasSameSizeAs(content);
                assertThat(Arrays.equals(stored, content)).isEqualTo(created);
                return created;
              });
        }
        int winnerCount = 0;
        for (Future<Boolean> created : executor.invokeAll(writers)) {
          winnerCount += created.get() ? 1 : 0;
        }
        assertThat(winnerCount).isEqualTo(1);
      }
    }
  }

  @Test
  void putReplacesAnObjectAndItsNameStaysTaken() throws IOException {
    store.putIfAbsent("log/1", new byte[] {1});
    putText("log/1", "");

    assertThat(store.get("log/1")).isEmpty();
    assertThat(store.putIfAbsent("log/1", new byte[] {2})).isFalse();
  }

  @Test
  void storesTheRemainingBytesOfLargePartsWithoutConsumingThem() throws IOException {
    byte[] content = new byte[17 * 1024 * 1024];
    new SplittableRandom(1).nextBytes(content);
    List<ByteBuffer> parts =
        List.of(
            ByteBuffer.wrap(content, 0, 7),
            ByteBuffer.allocate(0),
            ByteBuffer.wrap(content, 7, content.length - 7).asReadOnlyBuffer());
    store.put("data/large", parts);

    assertThat(Arrays.mismatch(store.get("data/large"), content)).isEqualTo(-1);
    assertThat(
            Arrays.mismatch(
                store.getRange("data/large", 5, 600_000), Arrays.copyOfRange(content, 5, 600_005)))
        .isEqualTo(-1);
    assertThat(Ranges.computeSize(parts)).isEqualTo(content.length);
  }

  @Test
  void rangeReadsAreExactOrFail() throws IOException {
    putText("data/a", "abcdef");

    assertThat(store.getRange("data/a", 2, 4)).asString(UTF_8).isEqualTo("cdef");
    assertThatThrownBy(() -> store.getRange("data/a", 3, 4)).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> store.getRange("data/a", 9, 1)).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> store.getRange("data/b", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listsByPrefixInNameOrder() throws IOException {
    for (String name : List.of("data/10/b", "data/1/b", "data/1/a", "data/2/a", "log/1")) {
      putText(name, name);
    }
    store.delete("data/1/b");
    store.delete("data/1/b");

    assertThat(store.get("data/1/b")).isNull();
    assertThat(store.list("data/1"))
        .containsExactly(new ObjectInfo("data/1/a", 8), new ObjectInfo("data/10/b", 9));
    assertThat(store.list("data/1/")).hasSize(1);
    assertThat(store.list("")).hasSize(4);
    assertThat(store.list("missing/")).isEmpty();
  }
}
