package io.wharf.table.simulation;

import io.wharf.table.Environment;
import io.wharf.table.commit.Committer;
import io.wharf.table.commit.Submission;
import io.wharf.table.commit.Validator;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.InterceptingStore.Call;
import io.wharf.table.testing.InterceptingStore.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One life of a coordinator process, with a faulty connection to the store and its own committer.
 */
final class SimulatedNode {
  private static final long MILLIS_PER_TICK = Duration.ofMinutes(2).toMillis();

  final CommitLog log;
  final LogSummaries summaries;
  final FakeEngine engine;
  final Validator validator;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Fibers fibers;
  private final Committer committer;
  private final List<Submission> queue = new ArrayList<>();
  private final Set<Submission> finished = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean isCommitting;
  private boolean crashed;

  SimulatedNode(Simulation simulation) throws IOException {
    this.simulation = simulation;
    random = simulation.random;
    fibers = simulation.fibers;
    InterceptingStore store = new InterceptingStore(simulation.store);
    store.setInterceptor(this::injectFaults);
    long skewTicks = random.nextInt(4) == 0 ? random.nextInt(-1000, 1000) : 0;
    Environment environment =
        Environment.createSteady(
            store, random, () -> (fibers.getTick() + skewTicks) * MILLIS_PER_TICK, Runnable::run);
    log = CommitLog.open(environment, 1L << random.nextInt(8, 18));
    summaries = new LogSummaries(log, random.nextInt(1, 8));
    engine = new FakeEngine(environment, random.nextInt(4));
    validator =
        new Validator(
            log, simulation.bug == PlantedBug.NO_PHANTOM_CHECK ? (_, _) -> false : engine, _ -> {});
    committer = new Committer(validator, "node");
  }

  void crash() {
    crashed = true;
  }

  /** Returns the outcome that reaches the submitter within {@code timeoutTicks}. */
  CommitOutcome submit(Submission submission, long timeoutTicks) {
    fibers.spawn(simulation.drawLatency(), () -> prepareAndEnqueue(submission));
    long deadline = fibers.getTick() + timeoutTicks;
    while (!crashed && fibers.getTick() < deadline) {
      fibers.sleep(8);
      if (!crashed && finished.remove(submission)) {
        return submission.getOutcome();
      }
    }
    return new CommitOutcome.Unknown("no reply");
  }

  private void prepareAndEnqueue(Submission submission) {
    if (crashed) {
      return;
    }
    validator.prepare(submission);
    if (submission.getOutcome() != null) {
      finished.add(submission);
      return;
    }
    queue.add(submission);
    if (!isCommitting) {
      isCommitting = true;
      fibers.spawn(random.nextInt(30), this::commitBatches);
    }
  }

  private void commitBatches() {
    while (!queue.isEmpty()) {
      List<Submission> batch = List.copyOf(queue);
      queue.clear();
      committer.commit(batch);
      for (Submission submission : batch) {
        if (submission.getOutcome() == null) {
          fibers.spawn(0, () -> prepareAndEnqueue(submission));
        } else {
          finished.add(submission);
        }
      }
    }
    isCommitting = false;
  }

  private Object injectFaults(Operation operation, String name, Call call) throws IOException {
    fibers.sleep(simulation.drawLatency());
    if (crashed || simulation.drawFault(Simulation.Fault.LOST_REQUEST)) {
      throw new IOException("injected: lost request");
    }
    boolean writes = operation != Operation.GET && operation != Operation.LIST;
    if (writes && simulation.drawFault(Simulation.Fault.DELAYED_WRITE)) {
      fibers.spawn(random.nextInt(400), () -> runDelayed(call));
      throw new IOException("injected: timeout");
    }
    Object result = call.run();
    if (writes || random.nextInt(4) == 0) {
      fibers.sleep(simulation.drawLatency());
    }
    if (writes && simulation.drawFault(Simulation.Fault.REPEATED_WRITE)) {
      result = call.run();
    }
    if (crashed || simulation.drawFault(Simulation.Fault.LOST_REPLY)) {
      throw new IOException("injected: lost reply");
    }
    return result;
  }

  private static void runDelayed(Call call) {
    try {
      call.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
