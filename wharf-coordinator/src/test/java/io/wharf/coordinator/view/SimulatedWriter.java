package io.wharf.coordinator.view;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.error.WharfException;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.sql.collection.Lists;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.PositionMap;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The writes, compactions, erasures and purges of one coordinator's clients. */
record SimulatedWriter(
    EventLoop loop,
    SimulatedTables tables,
    ViewRuntime runtime,
    MaterializedViews views,
    ObjectStore sharedStore) {
  /** Stands for the request with which a purge empties the caches of a node. */
  record EvictPurgedRows(long sequence) implements Request<Acknowledgement> {}

  private static final long TABLE_ID = SimulatedTables.EVENTS.id();

  void runRandomStatement() {
    Snapshot snapshot = runtime.commits().getFreshSnapshot();
    int choice = loop.getRandom().nextInt(100);
    try {
      if (choice < 8) {
        compactPartition(snapshot);
      } else if (choice < 14) {
        eraseCustomer(snapshot);
      } else if (choice < 17 && tables.allowsPurges && !tables.erasedCustomers.isEmpty()) {
        purgeTable();
      } else if (choice == 17) {
        commitChanges(snapshot, List.of(tables.insertKinds()));
      } else if (loop.drawBoolean(0.005)) {
        commitChanges(snapshot, List.of(new Change.Truncate(TABLE_ID), tables.loadEvents()));
      } else {
        writeRows(snapshot);
      }
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private void writeRows(Snapshot snapshot) {
    List<Change> changes = new ArrayList<>();
    // The second write of a transaction may delete rows of the first.
    for (int count = loop.drawBoolean(0.1) ? 2 : 1; count > 0; count--) {
      TableState events = snapshot.overlay(changes).findTable(TABLE_ID);
      changes.add(prepareWrite(events, tables.drawWrite(events)));
    }
    if (loop.drawBoolean(0.02)) {
      changes.add(loop.getRandom().nextInt(changes.size() + 1), tables.insertKinds());
    }
    if (loop.drawBoolean(0.1)) {
      loop.countEvent("RolledBackWrite");
      return;
    }
    commitChanges(snapshot, changes);
  }

  /** As in a statement, a write may wait for its deltas, commit beside them, or prepare none. */
  private Change.WriteRows prepareWrite(TableState events, Change.WriteRows write) {
    if (loop.drawBoolean(0.9)) {
      Consumer<Cancellation> waiter = views.prepareWrite(events, write, null, null);
      if (loop.drawBoolean(0.5)) {
        waiter.accept(new Cancellation(Duration.ZERO));
      }
    }
    if (loop.drawBoolean(0.1)) {
      runtime
          .clock()
          .sleep(loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(10), TimeUnit.SECONDS.toNanos(1)));
    }
    return write;
  }

  private void compactPartition(Snapshot snapshot) throws IOException {
    List<Value> partition = List.of(Value.of(loop.getRandom().nextInt(SimulatedTables.DAY_COUNT)));
    List<FileVersion> inputs =
        snapshot.findTable(TABLE_ID).getFiles().stream()
            .filter(version -> version.file().partitionValues().equals(partition))
            .filter(version -> version.file().rowCount() < SimulatedTables.LARGE_ROW_COUNT)
            .toList();
    if (!inputs.isEmpty()) {
      rewriteFiles(snapshot, inputs);
      loop.countEvent("Compaction");
    }
  }

  private void rewriteFiles(Snapshot snapshot, List<FileVersion> inputs) throws IOException {
    DataFile output = tables.copyLiveRows(inputs);
    PositionMap positionMap =
        PositionMap.ofOrder(
            Lists.mapAll(
                inputs,
                input ->
                    new PositionMap.Input(
                        input.file().id(),
                        input.file().rowCount(),
                        input.deleted().inlinePositions())),
            List.of(new PositionMap.Output(output.id(), output.rowCount())));
    String mapName = output.id() + ".map";
    sharedStore.put(mapName, List.of(ByteBuffer.wrap(positionMap.serialize())));
    runtime
        .clock()
        .sleep(
            loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(1), TimeUnit.MILLISECONDS.toNanos(500)));
    commitMaintenance(
        snapshot,
        new Change.Rewrite(
            TABLE_ID,
            Lists.mapAll(inputs, input -> input.file().id()),
            List.of(output),
            mapName,
            Map.of()));
  }

  /** A DELETE may have removed the customer's rows before. */
  private void eraseCustomer(Snapshot snapshot) {
    TableState events = snapshot.findTable(TABLE_ID);
    List<Long> customers = tables.listStoredCustomers(events);
    if (customers.isEmpty()) {
      return;
    }
    long customer = loop.drawElement(customers);
    Change.WriteRows write = tables.deleteCustomer(events, customer);
    Change erase = Change.Erase.of(TABLE_ID, 1);
    commitChanges(
        snapshot,
        write.positionDeletes().isEmpty()
            ? List.of(erase)
            : List.of(prepareWrite(events, write), erase));
    tables.erasedCustomers.add(customer);
    loop.countEvent("Erase");
  }

  /** Takes the steps of the production {@code Purger}, in its order. */
  private void purgeTable() throws IOException {
    CommitService commits = runtime.commits();
    Set<Long> customers = Set.copyOf(tables.erasedCustomers);
    commitMaintenance(
        commits.getFreshSnapshot(),
        new Change.AdvancePurge(TABLE_ID, ErasureBatch.State.CLOSED, Long.MAX_VALUE, 0, 0));
    long coveredSequence =
        commits.getFreshSnapshot().getErasures(TABLE_ID).stream()
            .filter(batch -> batch.state() != ErasureBatch.State.OPEN)
            .mapToLong(ErasureBatch::lastSequence)
            .max()
            .orElseThrow();
    while (true) {
      Snapshot snapshot = commits.getFreshSnapshot();
      Optional<FileVersion> input =
          snapshot.findTable(TABLE_ID).getFiles().stream()
              .filter(version -> tables.hasAnyCustomer(version.file(), customers))
              .findFirst();
      if (input.isEmpty()) {
        break;
      }
      rewriteFiles(snapshot, List.of(input.get()));
    }
    commitMaintenance(
        commits.getFreshSnapshot(),
        new Change.AdvancePurge(TABLE_ID, ErasureBatch.State.REWRITTEN, coveredSequence, 0, 0));
    Snapshot rewritten = commits.getFreshSnapshot();
    tables.collectedCustomers.addAll(customers);
    for (String coordinator : rewritten.getCoordinators().active()) {
      runtime
          .clock()
          .join(
              runtime
                  .transport()
                  .call(
                      NodeAddress.parse(coordinator),
                      new EvictPurgedRows(rewritten.getSequence())));
    }
    boolean _ = SegmentStore.deletePurgedChains(runtime.store(), rewritten, Set.of(TABLE_ID));
    tables.purgedCustomers.addAll(customers);
    loop.countEvent("Purge");
  }

  private void commitMaintenance(Snapshot snapshot, Change change) {
    runtime
        .commits()
        .commit(CommitRequest.of(snapshot.getSequence(), "OPTIMIZE", change), Duration.ZERO);
  }

  private void commitChanges(Snapshot snapshot, List<Change> changes) {
    Transaction transaction = runtime.commits().begin(false);
    for (Change change : changes) {
      transaction.beginStatement(snapshot);
      transaction.record(List.of(), List.of(change));
    }
    runtime.commits().commit(transaction.toRequest("TEST", 1, null), Duration.ZERO);
  }
}
