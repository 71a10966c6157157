package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.scan.KeySet;
import io.wharf.exec.scan.KeySetBuilder;
import io.wharf.exec.scan.KeySetStore;
import io.wharf.memory.MemoryPool;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StoredKeySetsTest {
  @Test
  void mergeWaitsWhileAnotherHoldsTheMemory() throws InterruptedException {
    ObjectStore store = new MemoryObjectStore();
    List<KeySet> runs = List.of(new KeySetStore(store).write(createKeySet(), 16, 1, 1));
    Semaphore startedWrites = new Semaphore(0);
    CompletableFuture<Boolean> writesAllowed = new CompletableFuture<>();
    ObjectStore blockingStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("put")) {
                    startedWrites.release();
                    writesAllowed.join();
                  }
                  return method.invoke(store, arguments);
                });
    StoredKeySets keySets = new StoredKeySets(blockingStore, 1);
    Runnable merge = () -> keySets.mergeRange(runs, Long.MIN_VALUE, Long.MAX_VALUE, 1, 1);

    Thread first = Thread.ofPlatform().daemon().start(merge);
    startedWrites.acquire();
    Thread second = Thread.ofPlatform().daemon().start(merge);
    while (startedWrites.availablePermits() == 0 && !isWaitingForPermit(second)) {
      Thread.onSpinWait();
    }

    assertThat(startedWrites.availablePermits()).isZero();
    writesAllowed.complete(true);
    first.join();
    second.join();
    assertThat(startedWrites.availablePermits()).isOne();
  }

  private static boolean isWaitingForPermit(Thread thread) {
    List<String> frames =
        Arrays.stream(thread.getStackTrace()).map(StackTraceElement::toString).toList();
    return frames.stream().anyMatch(frame -> frame.contains("LockSupport.park"))
        && frames.stream().anyMatch(frame -> frame.contains("Semaphore.acquire"));
  }

  private static KeySet createKeySet() {
    List<Variable> keys = List.of(new Variable(1, "key", Type.BIGINT));
    BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT));
    rows.appendValues(List.of(Value.of(7)));
    try (KeySetBuilder builder = new KeySetBuilder(keys, keys, new MemoryPool("keys", 1 << 20))) {
      BatchSink sink = builder.createSink();
      sink.accept(rows.getView());
      sink.finish();
      return builder.build();
    }
  }
}
