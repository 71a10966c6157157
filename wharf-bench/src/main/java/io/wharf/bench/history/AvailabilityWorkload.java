package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Checks P7 without knowing the faults. A witness is a call whose success shows that a coordinator
 * is able to serve some kind of read; while witnesses keep succeeding, that read must succeed too.
 * The probes read a table that never changes, so a cache can serve them when the store is down.
 */
final class AvailabilityWorkload implements Workload {
  private static final String WORKERS_REACHABLE = "all workers reachable";
  static final String FRESH_PROBE = "fresh probe";
  static final String NODES_REACHABLE = "all nodes reachable";
  static final String NODE_UNREACHABLE = "a node is unreachable";
  private static final String LAST_KNOWN_PROBE = "last-known probe";
  private static final String VERSION_PROBE = "explicit-version probe";
  private static final long MAX_WITNESS_SPACING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int PROBE_PAUSE_MILLIS = 200;

  private final Recorder recorder;
  private final Duration maxReadGap;

  AvailabilityWorkload(Recorder recorder, Duration maxReadGap) {
    this.recorder = recorder;
    this.maxReadGap = maxReadGap;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable("history_constant", "AS SELECT id FROM generate_series(1, 1000) ids (id)");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.ofLastKnown(PROBE_PAUSE_MILLIS, AvailabilityWorkload::probeNodes),
        Actor.of(
            PROBE_PAUSE_MILLIS,
            session ->
                session.call(FRESH_PROBE, Category.FRESH_READ, () -> readConstant(session, ""))),
        Actor.ofLastKnown(
            PROBE_PAUSE_MILLIS,
            session ->
                session.call(
                    LAST_KNOWN_PROBE, Category.STALE_READ, () -> readConstant(session, ""))),
        Actor.ofLastKnown(
            PROBE_PAUSE_MILLIS,
            session ->
                session.call(
                    VERSION_PROBE,
                    Category.STALE_READ,
                    () -> {
                      String version =
                          session.queryValue("SELECT max(sequence) FROM system.commits");
                      readConstant(
                          session, version.isEmpty() ? "" : " FOR VERSION AS OF " + version);
                    })));
  }

  @Override
  public List<Violation> check(RecordingSession session) {
    return checkCalls(recorder.calls, maxReadGap);
  }

  static List<Violation> checkCalls(Collection<Call> calls, Duration maxReadGap) {
    List<Violation> violations = new ArrayList<>();
    calls.stream()
        .filter(Call::hasSucceeded)
        .sorted(Comparator.comparingLong(Call::completedNanos))
        .collect(Collectors.groupingBy(Call::coordinatorIndex))
        .values()
        .forEach(
            successes -> {
              for (String readKind : List.of(LAST_KNOWN_PROBE, VERSION_PROBE)) {
                violations.addAll(
                    findOutages(
                        successes,
                        call ->
                            call.kind().equals(WORKERS_REACHABLE)
                                || call.category() == Category.WRITE,
                        readKind,
                        maxReadGap));
              }
              violations.addAll(
                  findOutages(
                      successes,
                      call ->
                          call.kind().equals(NODES_REACHABLE) || call.category() == Category.WRITE,
                      FRESH_PROBE,
                      maxReadGap));
              violations.addAll(
                  findOutages(
                      successes,
                      call -> call.category() == Category.WRITE,
                      ListWorkload.LIST_READ,
                      maxReadGap));
            });
    return violations;
  }

  private static List<Violation> findOutages(
      List<Call> successes, Predicate<Call> isWitness, String readKind, Duration maxReadGap) {
    List<Violation> violations = new ArrayList<>();
    List<Call> witnesses = new ArrayList<>();
    for (Call call : successes) {
      if (call.kind().equals(readKind)) {
        witnesses.clear();
      } else if (isWitness.test(call)) {
        if (!witnesses.isEmpty()
            && call.completedNanos() - witnesses.getLast().completedNanos()
                > MAX_WITNESS_SPACING_NANOS) {
          witnesses.clear();
        }
        witnesses.add(call);
        if (call.completedNanos() - witnesses.getFirst().completedNanos() > maxReadGap.toNanos()) {
          violations.add(
              new Violation(
                  Promise.P7,
                  "no "
                      + readKind
                      + " succeeded between "
                      + witnesses.getFirst()
                      + " and "
                      + call));
          witnesses.clear();
        }
      }
    }
    return violations;
  }

  /**
   * Only workers cache data, so a coordinator without the store needs them. The empty calls are the
   * witnesses.
   */
  private static void probeNodes(RecordingSession session) {
    List<List<String>> unreachableRoles = new ArrayList<>();
    Call probe =
        session.call(
            "node probe",
            Category.OTHER,
            () ->
                unreachableRoles.addAll(
                    session.query("SELECT role FROM system.nodes WHERE NOT reachable")));
    if (probe.hasSucceeded() && !unreachableRoles.contains(List.of("worker"))) {
      session.call(WORKERS_REACHABLE, Category.OTHER, () -> {});
    }
    if (probe.hasSucceeded()) {
      session.call(
          unreachableRoles.isEmpty() ? NODES_REACHABLE : NODE_UNREACHABLE,
          Category.OTHER,
          () -> {});
    }
  }

  private void readConstant(RecordingSession session, String tableSuffix) throws SQLException {
    String sum = session.queryValue("SELECT sum(id) FROM history_constant" + tableSuffix);
    if (!sum.equals("500500")) {
      recorder.violations.add(
          new Violation(
              Promise.P3,
              "history_constant" + tableSuffix + " has the sum " + sum + ", expected 500500"));
    }
  }
}
