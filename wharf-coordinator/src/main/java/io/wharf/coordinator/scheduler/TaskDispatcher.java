package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import io.wharf.protocol.task.AbandonProducer;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.PushTargets;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.protocol.task.ReleaseSplits;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.RunTaskGroup;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.Transport;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.Fragment;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the commands of one execution to the nodes, and turns their replies into events. A wide
 * stage of a query goes through a tree: one worker of each group starts the group's attempts and
 * merges their outputs. Commands come from the statement's thread, and events from any.
 */
final class TaskDispatcher implements TaskCommands {

  private final Transport transport;
  private final Membership membership;
  private final FileListEncoder fileLists;
  private final Clock clock;
  private final Function<RunTask, CompletableFuture<TaskReply>> localRunner;
  private final Consumer<TaskEvent> events;

  TaskDispatcher(
      Transport transport,
      Membership membership,
      FileListEncoder fileLists,
      Clock clock,
      Function<RunTask, CompletableFuture<TaskReply>> localRunner,
      Consumer<TaskEvent> events) {
    this.transport = transport;
    this.membership = membership;
    this.fileLists = fileLists;
    this.clock = clock;
    this.localRunner = localRunner;
    this.events = events;
  }

  @Override
  public void startAttempts(List<Attempt> attempts) {
    List<Call> calls = attempts.stream().map(Call::new).toList();
    if (usesTree(attempts)) {
      groupCalls(calls).forEach(this::sendGroup);
    } else {
      calls.forEach(this::sendDirectly);
    }
  }

  @Override
  public void releaseAttempts(NodeAddress node, List<AttemptId> attemptIds) {
    transport.notify(node, new ReleaseAttempts(attemptIds));
  }

  @Override
  public void releaseLater(NodeAddress node, List<AttemptId> attemptIds) {
    transport.notifyLater(node, new ReleaseAttempts(attemptIds));
  }

  @Override
  public void abandonProducer(Attempt reader, NodeAddress producer) {
    transport.notify(reader.node, new AbandonProducer(reader.getId(), producer));
  }

  /** A lost reply needs no handling, because the attempt's last reply repeats it. */
  @Override
  public void requestSplits(Attempt attempt, int helperCount) {
    var _ =
        transport
            .callNonBlocking(attempt.node, new ReleaseSplits(attempt.getId(), helperCount))
            .thenAccept(
                positions -> events.accept(new TaskEvent.SplitsReleased(attempt, positions)));
  }

  /** Retries go directly, and so do the tasks of a change, whose work a relay must not risk. */
  private static boolean usesTree(List<Attempt> attempts) {
    Attempt first = attempts.getFirst();
    return FastPath.TASK_RELAY.recordUseIf(
        FastPath.TASK_RELAY.admits(attempts.size())
            && first.task.stage.attemptCount == attempts.size()
            && (first.task.stage.partitionedScan != null
                || first.task.stage.findTwoLevelProducer() != null)
            && !first.request.statement().modifiesRows()
            && first.task.stage.fragment.destination() instanceof Fragment.ToExchanges);
  }

  private Collection<List<Call>> groupCalls(List<Call> calls) {
    WorkerGrid grid = new WorkerGrid(membership.getRoster().listAddresses());
    Map<Integer, List<Call>> groups = new LinkedHashMap<>();
    for (Call call : calls) {
      groups.computeIfAbsent(grid.findRow(call.attempt.node), _ -> new ArrayList<>()).add(call);
    }
    return groups.values();
  }

  private void sendDirectly(Call call) {
    Attempt attempt = call.attempt;
    CompletableFuture<TaskReply> reply =
        attempt.node.equals(transport.getAddress())
            ? localRunner.apply(attempt.request)
            : send(call.worker, attempt.node, attempt.request);
    var _ = reply.whenComplete((value, failure) -> events.accept(call.end(value, failure)));
  }

  private void sendGroup(List<Call> calls) {
    if (calls.size() == 1) {
      sendDirectly(calls.getFirst());
      return;
    }
    Call relay = chooseRelay(calls);
    Set<Integer> dividedIds = relay.attempt.task.stage.listDividedInputIds();
    Stage stage = relay.attempt.task.stage;
    // All tasks have the same list of sliced files, which the template carries once.
    Set<Integer> ownListIds = new HashSet<>(relay.attempt.request.files().keySet());
    if (stage.slicedFiles != null) {
      ownListIds.remove(requireNonNull(stage.partitionedScan).getFileListId());
    }
    List<RunTaskGroup.Member> members = new ArrayList<>();
    for (Call call : calls) {
      call.attempt.relay = relay.attempt.node;
      RunTask request = call.attempt.request;
      Map<Integer, ExchangePages> inputs = new HashMap<>(request.inputs());
      inputs.keySet().retainAll(dividedIds);
      Map<Integer, FileList> files = new HashMap<>(request.files());
      files.keySet().retainAll(ownListIds);
      members.add(
          new RunTaskGroup.Member(
              call.attempt.node,
              request.attemptNumber(),
              request.taskIndex(),
              files,
              request.tableBuckets(),
              inputs,
              request.pushTargets()));
    }
    RunTask relayed = relay.attempt.request;
    Map<Integer, ExchangePages> noInputs = new HashMap<>();
    dividedIds.forEach(exchangeId -> noInputs.put(exchangeId, ExchangePages.EMPTY));
    Map<Integer, FileList> noFiles = new HashMap<>();
    ownListIds.forEach(listId -> noFiles.put(listId, FileList.EMPTY));
    // The merge is an attempt too, with a number that no task has.
    RunTask template =
        relayed.withMember(
            new RunTaskGroup.Member(
                relay.attempt.node,
                ~relayed.attemptNumber(),
                0,
                noFiles,
                List.of(),
                noInputs,
                PushTargets.NONE));
    var _ =
        send(relay.worker, relay.attempt.node, new RunTaskGroup(template, members))
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    handleGroupReply(relay, calls, reply);
                  } else {
                    calls.forEach(call -> events.accept(call.endWithoutRelay()));
                  }
                });
  }

  /** Returns the fastest and least busy member. Ties rotate with the statement. */
  private static Call chooseRelay(List<Call> calls) {
    List<Call> rotated = new ArrayList<>(calls);
    Collections.rotate(rotated, calls.getFirst().attempt.getId().statementId().hashCode());
    return Collections.min(
        rotated,
        Comparator.comparingDouble(
            call ->
                call.worker == null
                    ? Double.MAX_VALUE
                    : call.worker.getRelativeCost() * (1 + call.worker.getRunningTaskCount())));
  }

  private void handleGroupReply(Call relay, List<Call> calls, RunTaskGroup.Reply group) {
    List<TaskEvent.Replied> merged = new ArrayList<>();
    for (Call call : calls) {
      int attemptNumber = call.attempt.request.attemptNumber();
      TaskReply reply = group.replies().get(attemptNumber);
      if (reply == null) {
        awaitStraggler(relay, call);
      } else if (group.mergedAttemptNumbers().contains(attemptNumber)) {
        merged.add(call.endWithReply(reply));
      } else {
        events.accept(call.endWithReply(reply));
      }
    }
    if (!merged.isEmpty()) {
      events.accept(new TaskEvent.Merged(merged));
    }
  }

  private void awaitStraggler(Call relay, Call call) {
    call.attempt.isStraggler = true;
    var _ =
        send(relay.worker, relay.attempt.node, new RunTaskGroup.AwaitTask(call.attempt.getId()))
            .whenComplete(
                (reply, failure) ->
                    events.accept(
                        isUnreachable(failure)
                            ? call.endWithoutRelay()
                            : call.end(reply, failure)));
  }

  private <R> CompletableFuture<R> send(
      @Nullable WorkerState worker, NodeAddress node, Request<R> request) {
    CompletableFuture<R> reply;
    try {
      reply = transport.callNonBlocking(node, request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
    return reply.whenComplete(
        (_, failure) -> {
          if (worker != null && isUnreachable(failure)) {
            membership.suspect(worker);
          } else if (worker != null) {
            worker.recordReply();
          }
        });
  }

  private static boolean isUnreachable(@Nullable Throwable failure) {
    return failure != null && WharfException.from(failure) instanceof NodeUnreachableException;
  }

  /** An attempt from its dispatch until its outcome is known, even if it has been abandoned. */
  private final class Call {
    final Attempt attempt;

    /** Null for the coordinator. */
    final @Nullable WorkerState worker;

    Call(Attempt attempt) {
      this.attempt = attempt;
      this.worker = membership.findWorker(attempt.node);
      fileLists.startAttempt(attempt);
      if (worker != null) {
        worker.addRunningTasks(1);
      }
    }

    /** Exactly one of {@code reply} and {@code failure} is null. */
    TaskEvent end(@Nullable TaskReply reply, @Nullable Throwable failure) {
      if (reply != null) {
        return endWithReply(reply);
      }
      recordEnd(false);
      return new TaskEvent.Failed(attempt, WharfException.from(requireNonNull(failure)));
    }

    TaskEvent.Replied endWithReply(TaskReply reply) {
      recordEnd(reply instanceof TaskReply.Succeeded);
      return new TaskEvent.Replied(attempt, reply, clock.getNanos());
    }

    TaskEvent endWithoutRelay() {
      recordEnd(false);
      return new TaskEvent.RelayLost(attempt);
    }

    private void recordEnd(boolean hasSucceeded) {
      fileLists.endAttempt(attempt, hasSucceeded);
      if (worker != null) {
        worker.addRunningTasks(-1);
      }
    }
  }
}
