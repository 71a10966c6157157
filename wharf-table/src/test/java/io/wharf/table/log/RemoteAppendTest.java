package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An append to a remote store checks the tail beside its conditional PUT. */
class RemoteAppendTest {
  private interface RequestHook {
    void run(String method) throws IOException;
  }

  private final ObjectStore store = new MemoryObjectStore(true);
  private volatile RequestHook hook = _ -> {};
  private CommitLog leader;
  private SlotNames names;

  @BeforeEach
  void appendFirstEntry() throws IOException {
    leader = openLog();
    assertThat(tryAppendEntry(leader)).isTrue();
    names = SlotNames.of(leader.getLatest());
  }

  @Test
  void appendMakesAllRequestsAtOnce() throws IOException {
    List<String> methods = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> allStarted = new CompletableFuture<>();
    hook =
        method -> {
          methods.add(method);
          if (methods.size() == 3) {
            allStarted.complete(null);
          }
          allStarted.orTimeout(1, TimeUnit.MINUTES).join();
        };

    assertThat(tryAppendEntry(leader)).isTrue();

    assertThat(methods).containsExactlyInAnyOrder("get", "get", "putIfAbsent");
  }

  @Test
  void entryAfterLostTailIsAppliedByNoNodeUntilTheTailIsBack() throws IOException {
    CommitLog follower = openLog();
    byte[] lostEntry = store.getExisting(names.getName(1));
    store.delete(names.getName(1));

    assertThatThrownBy(() -> tryAppendEntry(leader))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED)
        .hasMessageContaining("delete the unacknowledged entry \"%s\"", names.getName(2));
    assertThatThrownBy(leader::readToTail).hasMessageContaining(names.getName(1));
    assertThatThrownBy(follower::readToTail).hasMessageContaining(names.getName(1));
    assertThatThrownBy(this::openLog).hasMessageContaining(names.getName(1));
    assertThat(List.of(leader, follower)).allMatch(log -> log.getLatest().getSequence() == 1);

    store.putIfAbsent(names.getName(1), lostEntry);
    assertThat(tryAppendEntry(leader)).isFalse();
    assertThat(tryAppendEntry(leader)).isTrue();
    assertThat(openLog().getLatest().getSequence()).isEqualTo(3);
  }

  @Test
  void lateEntryDoesNotKeepReplacedWarehouseAlive() throws IOException {
    byte[] lateEntry = store.getExisting(names.getName(1));
    for (ObjectStore.ObjectInfo object : store.list("")) {
      store.delete(object.name());
    }
    CommitLog replacement = openLog();
    store.putIfAbsent(names.getName(1), lateEntry);

    assertThatThrownBy(() -> tryAppendEntry(leader)).hasMessageContaining("belongs to warehouse");
    assertThat(replacement.readToTail().getSequence()).isZero();
  }

  @Test
  void redactionDeletesLateEntriesOfReplacedWarehouse() throws IOException {
    byte[] lateEntry = store.getExisting(names.getName(1));
    store.delete(names.getName(1));
    Environment environment = Environment.createSystem(store, Runnable::run);
    // This makes the log a restored one.
    LogStore.createLog(environment, leader.getLatest(), store.getExisting(SlotNames.FIRST_NAME));
    CommitLog restored = openLog();
    assertThat(tryAppendEntry(restored)).isTrue();
    UUID id = names.warehouseId();
    for (int bit : List.of(32, 47, 63)) {
      UUID otherId = new UUID(id.getMostSignificantBits() ^ (1L << bit), 0);
      store.putIfAbsent(new SlotNames(otherId, 0).getName(7), lateEntry);
    }

    LogRedactor.redact(restored, new LogSummaries(restored, LogSummaries.DEFAULT_SEGMENT_ENTRIES));

    assertThat(store.list(SlotNames.PREFIX))
        .extracting(ObjectStore.ObjectInfo::name)
        .containsExactlyInAnyOrder(SlotNames.FIRST_NAME, names.getName(2));
  }

  @Test
  void leaderThatKnowsOfLostTailWritesNothing() throws IOException {
    store.delete(names.getName(1));
    assertThatThrownBy(leader::verifyTail).hasMessageContaining("is missing");

    assertThatThrownBy(() -> tryAppendEntry(leader)).hasMessageContaining("is missing");
    assertThat(store.get(names.getName(2))).isNull();
  }

  @Test
  void failedCheckLeavesTheOutcomeUnknown() throws IOException {
    hook =
        method -> {
          if (method.equals("get")) {
            throw new IOException("503 Service Unavailable");
          }
        };

    assertThatThrownBy(() -> tryAppendEntry(leader)).isInstanceOf(IOException.class);
    assertThat(leader.getLatest().getSequence()).isOne();

    hook = _ -> {};
    assertThat(leader.readToTail().getSequence()).isEqualTo(2);
  }

  private CommitLog openLog() throws IOException {
    ObjectStore hooked =
        new ForwardingObjectStore(store) {
          @Override
          public byte[] get(String name) throws IOException {
            hook.run("get");
            return super.get(name);
          }

          @Override
          public boolean putIfAbsent(String name, byte[] content) throws IOException {
            hook.run("putIfAbsent");
            return super.putIfAbsent(name, content);
          }
        };
    CommitLog log =
        CommitLog.open(
            Environment.createSystem(hooked, Thread::startVirtualThread),
            CommitLog.DEFAULT_HISTORY_BYTES);
    // A leader is listed, so it needs no request for the floor.
    log.setFloorWaitsForNode(_ -> true);
    return log;
  }

  private static boolean tryAppendEntry(CommitLog log) throws IOException {
    return log.append(new EntryBuilder(log, log.getLatest(), "leader").build());
  }
}
