package io.wharf.bench.history;

import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.workload.Dataset;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run of all workloads. Inject faults between {@link #start} and {@link #finish}, and end them
 * before the latter.
 */
public final class HistoryRun implements AutoCloseable {
  private static final double STANDARD_READ_RATE = 40;

  /** Keeps rare statements from vanishing at a low rate. */
  private static final int MAX_ADDED_PAUSE_MILLIS = 2000;

  private final double pauseFactor;
  private final Recorder recorder;
  private final MixedWorkload mixedWorkload;
  private final List<Workload> workloads;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final ExecutorService actorThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private long startNanos;

  /** The broken promises, and measurements of availability. */
  public record Result(List<Violation> violations, Map<String, Object> metrics) {}

  /**
   * Prepares a run.
   *
   * @param endpoints one URL for each coordinator
   * @param dataDirectory for the generated files, which the nodes must be able to read
   * @param filePublisher returns the location at which the nodes read a file that the run rewrites
   * @param readRate the dashboard queries per second on two coordinators; other frequent statements
   *     scale with it
   * @param storeUri the store's directory, or the URL of a simulated store's bucket; if empty,
   *     orphans are not checked
   * @param maxReadGap the longest time for which a coordinator that could serve a read may fail to
   */
  public HistoryRun(
      Endpoints endpoints,
      Dataset dataset,
      Path dataDirectory,
      Function<Path, String> filePublisher,
      double readRate,
      Optional<URI> storeUri,
      Duration maxReadGap) {
    recorder = new Recorder(endpoints);
    pauseFactor = STANDARD_READ_RATE / readRate;
    mixedWorkload = new MixedWorkload(dataset, dataDirectory);
    workloads =
        List.of(
            new ListWorkload(recorder),
            new TransferWorkload(recorder),
            new KeysWorkload(recorder),
            new EvolutionWorkload(recorder),
            new ViewWorkload(recorder),
            new StreamWorkload(recorder),
            new ContentionWorkload(recorder, dataDirectory, filePublisher),
            new BucketWorkload(recorder),
            new DomainWorkload(recorder),
            new BatchWorkload(recorder),
            new LongUpdateWorkload(recorder),
            mixedWorkload,
            new AvailabilityWorkload(recorder, maxReadGap),
            new MaintenanceWorkload(storeUri));
  }

  /** Replaces the tables and starts the clients. */
  public void start() throws IOException, SQLException {
    try (RecordingSession session = new RecordingSession(recorder, 0, Map.of())) {
      session.session.getConnection().setNetworkTimeout(Runnable::run, 0);
      for (Workload workload : workloads) {
        workload.createTables(session);
      }
    }
    startNanos = recorder.getElapsedNanos();
    for (Workload workload : workloads) {
      for (Workload.Actor actor : workload.getActors()) {
        IntStream.range(0, recorder.getCoordinatorCount())
            .forEach(index -> actorThreads.execute(() -> runActor(actor, index)));
      }
    }
  }

  /** Returns the number of acknowledged writes that clients sent to a coordinator. */
  public long getCommitCount(int coordinatorIndex) {
    return recorder.calls.stream()
        .filter(
            call ->
                call.category() == Call.Category.WRITE
                    && call.hasSucceeded()
                    && call.coordinatorIndex() == coordinatorIndex)
        .count();
  }

  /** Returns the kinds of call that never had their intended result, and the unused mechanisms. */
  public List<String> listUnexercisedKinds() {
    return Stream.concat(
            CallChecker.findUnexercisedKinds(recorder.calls).stream(),
            recorder.findUnusedMechanisms().stream().map(Mechanism::name))
        .toList();
  }

  /**
   * Stops the clients, reads the final state, and checks the history. A client or a check that
   * throws is a violation, and does not hide the other verdicts.
   */
  public Result finish() throws InterruptedException {
    long endNanos = recorder.getElapsedNanos();
    close();
    List<Violation> violations = new ArrayList<>(checkWorkloads(workloads, recorder));
    violations.addAll(recorder.violations);
    violations.addAll(CallChecker.checkOutcomes(recorder.calls));
    violations.addAll(CauseChecker.checkCauses(recorder.tracedCalls));
    recorder
        .findUnusedMechanisms()
        .forEach(
            mechanism ->
                violations.add(
                    new Violation(
                        Violation.Promise.COMPLETE_CHECK, "no client saw a use of " + mechanism)));
    violations.sort(Comparator.comparing(Violation::promise));
    Map<String, Object> metrics = CallChecker.computeMetrics(recorder.calls, startNanos, endNanos);
    for (Mechanism mechanism : Mechanism.values()) {
      metrics.put(
          "uses_of_" + mechanism.name().toLowerCase(Locale.ROOT), recorder.getUseCount(mechanism));
    }
    return new Result(violations, metrics);
  }

  /** Writes the instant from which times count, and then one line for each call. */
  public void writeCalls(Path file) throws IOException {
    Files.write(
        file,
        Stream.<Object>concat(Stream.of(recorder.startTime), recorder.calls.stream())
            .map(Object::toString)
            .toList());
  }

  /** Saves the statements of the {@code mixed} workload, for {@code bench check}. */
  public void writeMixedRecord(Path directory) throws IOException {
    System.out.println("saved " + mixedWorkload.getRecord().writeInto(directory));
  }

  @Override
  public void close() {
    stopSignal.countDown();
    actorThreads.close();
  }

  static List<Violation> checkWorkloads(List<Workload> workloads, Recorder recorder)
      throws InterruptedException {
    List<Violation> violations = new ArrayList<>();
    for (Workload workload : workloads) {
      String name = workload.getClass().getSimpleName();
      long startNanos = recorder.getElapsedNanos();
      try (RecordingSession session = new RecordingSession(recorder, 0, Map.of())) {
        List<Violation> found = workload.check(session);
        violations.addAll(found);
        System.out.printf(
            "%s: %d violations, checked in %.1f s%n",
            name, found.size(), Call.toSeconds(recorder.getElapsedNanos() - startNanos));
      } catch (IOException | SQLException | RuntimeException e) {
        violations.add(createIncompleteViolation("the final check of " + name, e));
      }
    }
    return violations;
  }

  private static Violation createIncompleteViolation(String subject, Throwable failure) {
    return new Violation(
        Violation.Promise.COMPLETE_CHECK,
        "%s threw %s at %s"
            .formatted(subject, failure, Arrays.stream(failure.getStackTrace()).limit(8).toList()));
  }

  private void runActor(Workload.Actor actor, int coordinatorIndex) {
    double pauseMillis =
        Math.min(actor.pauseMillis() * pauseFactor, actor.pauseMillis() + MAX_ADDED_PAUSE_MILLIS);
    try (RecordingSession session =
        new RecordingSession(recorder, coordinatorIndex, actor.settings())) {
      while (!stopSignal.await(
          (long) ThreadLocalRandom.current().nextDouble(2 * pauseMillis), TimeUnit.MILLISECONDS)) {
        actor.step().accept(session);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | Error e) {
      recorder.violations.add(createIncompleteViolation("a client", e));
    }
  }
}
