package io.wharf.table.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.TableKeys;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.LogSummary;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.StatementSummary;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.InterceptingStore.Call;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/**
 * One seeded run: clients and maintenance on two nodes that both commit, under a random subset of
 * faults. It ends without faults, by checking every retained snapshot and the store's listing.
 */
final class Simulation {
  enum Fault {
    LOST_REQUEST,
    LOST_REPLY,
    DELAYED_WRITE,
    REPEATED_WRITE,
    PAUSE,
    CRASH
  }

  final SplittableRandom random;
  final PlantedBug bug;
  final Fibers fibers = new Fibers();
  final InterceptingStore store;
  final SerialOracle oracle;
  final int keyCount;
  final boolean collectsGarbage;

  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final Map<Fault, Double> faultRates = new EnumMap<>(Fault.class);
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final SimulatedNode[] nodes = new SimulatedNode[2];

  /** For each data file and vector, the last snapshot that holds it. */
  private final Map<String, Long> lastSequencesByObject = new TreeMap<>();

  private long traceHash;

  Simulation(long seed, PlantedBug bug) throws IOException {
    this.bug = bug;
    random = new SplittableRandom(seed);
    keyCount = random.nextInt(10, 80);
    collectsGarbage = random.nextInt(3) > 0;
    oracle = new SerialOracle(Environment.createSteady(objects, random, () -> 0, Runnable::run));
    store = new InterceptingStore(objects);
    store.setInterceptor(this::observeCall);
  }

  /** Runs the simulation, and returns a hash of the order of all store calls. */
  long run() {
    runPhase(this::createTables);
    for (Fault fault : Fault.values()) {
      if (random.nextBoolean()) {
        double rate = random.nextDouble(0.02);
        faultRates.put(
            fault,
            switch (fault) {
              case LOST_REQUEST, LOST_REPLY, PAUSE -> rate;
              case DELAYED_WRITE, REPEATED_WRITE -> 10 * rate;
              case CRASH -> 30 * rate;
            });
      }
    }
    for (int i = 0; i < 6; i++) {
      boolean isMaintenance = i < 2;
      fibers.spawn(i, () -> new SimulatedClient(this).runOperations(5, isMaintenance));
    }
    fibers.spawn(0, this::crashNodes);
    fibers.runToCompletion();
    faultRates.clear();
    runPhase(this::checkFinalState);
    return traceHash;
  }

  Map<String, Long> getEventCounts() {
    return eventCounts;
  }

  void count(String event) {
    eventCounts.merge(event, 1L, Long::sum);
  }

  SimulatedNode pickNode() {
    return nodes[random.nextInt(4) == 0 ? 1 : 0];
  }

  boolean drawFault(Fault fault) {
    return random.nextDouble() < faultRates.getOrDefault(fault, 0.0);
  }

  long drawLatency() {
    return drawFault(Fault.PAUSE) ? random.nextInt(600) : random.nextInt(4);
  }

  long drawCommitTimeout() {
    return !faultRates.isEmpty() && random.nextInt(4) == 0 ? random.nextInt(60) : 2000;
  }

  List<Row> createRows(int count) {
    return IntStream.range(0, count).mapToObj(_ -> new Row(random.nextInt(keyCount), 0)).toList();
  }

  CommitRequest createRequest(Snapshot snapshot, Change... changes) {
    return CommitRequest.of(
        new StatementSummary(new UUID(random.nextLong(), random.nextLong()), "TEST", 0, null),
        snapshot.getSequence(),
        List.of(changes));
  }

  private void runPhase(Callable<?> phase) {
    fibers.spawn(
        0,
        () -> {
          try {
            phase.call();
          } catch (Exception e) {
            fibers.fail(e);
          }
        });
    fibers.runToCompletion();
  }

  private Void createTables() throws IOException {
    nodes[0] = new SimulatedNode(this);
    nodes[1] = new SimulatedNode(this);
    List<Change> changes = new ArrayList<>();
    List<SerialOracle.Step> steps = new ArrayList<>();
    for (long tableId : SerialOracle.TABLE_IDS) {
      List<Row> rows = createRows(30);
      DataFile file = nodes[0].engine.writeFile(oracle.getLatest(), tableId, rows);
      changes.add(
          new Change.CreateTable(
              FakeEngine.defineTable(tableId, "t" + tableId, 0)
                  .withProperties(Map.of(TableKeys.ERASE_FIELD_ID, "1"))));
      changes.add(new Change.WriteRows(tableId, 1, List.of(file), Map.of()));
      steps.add(new SerialOracle.Step(tableId, null, List.of(), List.of(), rows));
    }
    CommitRequest request = createRequest(oracle.getLatest(), changes.toArray(Change[]::new));
    oracle.registerTransaction(request.summary().id(), steps);
    commitOrThrow(request);
    return null;
  }

  private void crashNodes() {
    for (int i = 0; i < 4; i++) {
      fibers.sleep(random.nextInt(300));
      if (drawFault(Fault.CRASH)) {
        int index = random.nextInt(nodes.length);
        nodes[index].crash();
        count("Crash");
        restartNode(index);
      }
    }
  }

  private void restartNode(int index) {
    try {
      nodes[index] = new SimulatedNode(this);
    } catch (IOException e) {
      restartNode(index);
    }
  }

  private Void checkFinalState() throws IOException {
    SimulatedNode node = new SimulatedNode(this);
    Snapshot latest = node.log.getLatest();
    assertThat(latest.getSequence()).isEqualTo(oracle.getLatest().getSequence());
    long oldestSequence = Math.max(1, latest.getWarehouseWatermark().snapshotSequence());
    FakeEngine engine =
        new FakeEngine(Environment.createSteady(objects, random, () -> 0, Runnable::run), 0);
    List<Snapshot> snapshots = new ArrayList<>(List.of(node.log.loadSnapshot(oldestSequence)));
    node.log
        .getLogStore()
        .replay(
            snapshots.getFirst(), latest.getSequence(), entry -> snapshots.add(entry.snapshot()));
    for (Snapshot snapshot : snapshots) {
      for (long tableId : SerialOracle.TABLE_IDS) {
        if (snapshot.getSequence() >= latest.getWatermark(tableId).snapshotSequence()) {
          oracle.checkRows(snapshot.getSequence(), tableId, engine.readTable(snapshot, tableId));
        }
      }
    }

    Arrays.fill(nodes, node);
    for (Reservation reservation : latest.getReservations()) {
      commitOrThrow(createRequest(latest, new Change.Release(reservation.ownerId())));
    }
    new GarbageCollector(node.log, node.summaries, this::commitOrThrow)
        .collect(OptionalLong.empty(), Duration.ZERO, false);
    assertThat(
            objects.list(ObjectNames.DATA_PREFIX).stream()
                .map(ObjectStore.ObjectInfo::name)
                .toList())
        .isEqualTo(List.copyOf(listReachableObjects()));
    return null;
  }

  private Set<String> listReachableObjects() {
    Set<String> reachable = new TreeSet<>();
    for (TableState table : oracle.getLatest().getTables()) {
      for (FileVersion file : table.getFiles()) {
        reachable.add(file.file().objectName());
        file.deleted().storedVectors().forEach(vector -> reachable.add(vector.objectName()));
      }
    }
    return reachable;
  }

  private boolean isRetained(String objectName) {
    Long lastSequence = lastSequencesByObject.get(objectName);
    return lastSequence != null
        && lastSequence
            >= oracle
                .getLatest()
                .getWatermark(ObjectNames.parse(objectName).tableId())
                .snapshotSequence();
  }

  private void commitOrThrow(CommitRequest request) {
    assertThat(new SimulatedClient(this).commit(request))
        .isInstanceOf(CommitOutcome.Committed.class);
  }

  private Object observeCall(Operation operation, String name, Call call) throws IOException {
    traceHash = 31 * traceHash + Objects.hash(operation.name(), name, fibers.getTick());
    if (bug == PlantedBug.FREED_LOG_SLOT && operation == Operation.PUT && name.startsWith("log/")) {
      objects.delete(name);
      return true;
    }
    if (bug == PlantedBug.EMPTY_LOG_SUMMARY
        && operation == Operation.GET
        && name.startsWith(LogSummaries.PREFIX)) {
      return Envelope.LOG_SUMMARY.wrap(LogSummary.newBuilder().setCoversAdoptions(true).build());
    }
    if (operation == Operation.DELETE && isRetained(name)) {
      fibers.fail(new AssertionError("deleted object " + name + " is in a retained snapshot"));
    }
    Object result = call.run();
    if (name.startsWith(SlotNames.PREFIX)
        && operation == Operation.PUT_IF_ABSENT
        && result.equals(true)) {
      try {
        oracle.handleSlotFilled(name);
        listReachableObjects()
            .forEach(object -> lastSequencesByObject.put(object, oracle.getLatest().getSequence()));
      } catch (IOException | RuntimeException | AssertionError e) {
        fibers.fail(e);
      }
    }
    return result;
  }
}
