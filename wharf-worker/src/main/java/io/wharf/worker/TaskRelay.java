package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.RunTaskGroup;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The inner node of the dispatch tree: starts the attempts of a {@link RunTaskGroup}, and returns
 * their merged replies without waiting for stragglers. It never blocks. Thread-safe.
 */
public final class TaskRelay implements ManagedCache {
  private static final Duration MIN_STRAGGLER_WAIT = Duration.ofMillis(5);

  /** The replies of a long stage are passed on one by one, so that progress is visible. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** The coordinator asks for an omitted attempt at once, unless it has failed. */
  private static final Duration OMITTED_RETENTION = Duration.ofSeconds(30);

  /** Merges the outputs of attempts of {@code template}'s stage. */
  public interface Merger {
    /** Returns null if the stage's outputs cannot be merged. */
    @Nullable CompletableFuture<TaskOutput> tryMerge(
        RunTask template, List<TaskOutput.Exchanged> outputs);
  }

  private final Transport transport;
  private final Clock clock;
  private final Merger merger;
  private final Cache<AttemptId, CompletableFuture<TaskReply>> omittedReplies;

  public TaskRelay(Transport transport, Clock clock, Merger merger) {
    this.transport = transport;
    this.clock = clock;
    this.merger = merger;
    this.omittedReplies =
        Caffeine.newBuilder()
            .ticker(clock::getNanos)
            .expireAfterWrite(OMITTED_RETENTION)
            .executor(Runnable::run)
            .build();
  }

  public CompletableFuture<RunTaskGroup.Reply> runGroup(RunTaskGroup group) {
    long startNanos = clock.getNanos();
    int memberCount = group.members().size();
    // The coordinator can hedge a straggler only once the reply has omitted it.
    int mostCount = Math.ceilDiv(3 * memberCount, 4);
    CompletableFuture<Boolean> waitEnded = new CompletableFuture<>();
    AtomicInteger endedCount = new AtomicInteger();
    Map<Integer, CompletableFuture<TaskReply>> replies = new LinkedHashMap<>();
    for (RunTaskGroup.Member member : group.members()) {
      CompletableFuture<TaskReply> reply = startMember(group.template(), member);
      replies.put(member.attemptNumber(), reply);
      var _ =
          reply.whenComplete(
              (_, _) -> {
                int count = endedCount.incrementAndGet();
                if (count == memberCount) {
                  waitEnded.complete(true);
                } else if (count == (memberCount + 1) / 2 || count == mostCount) {
                  long elapsedNanos = clock.getNanos() - startNanos;
                  long waitNanos =
                      Math.max(
                          MIN_STRAGGLER_WAIT.toNanos(),
                          count == mostCount ? elapsedNanos / 5 : elapsedNanos);
                  clock.schedule(Duration.ofNanos(waitNanos), () -> waitEnded.complete(true));
                }
              });
    }
    clock.schedule(MAX_WAIT, () -> waitEnded.complete(true));
    return waitEnded.thenCompose(_ -> collectReplies(group.template(), replies));
  }

  public CompletableFuture<TaskReply> awaitTask(RunTaskGroup.AwaitTask request) {
    CompletableFuture<TaskReply> reply = omittedReplies.asMap().remove(request.attempt());
    return reply != null
        ? reply
        : CompletableFuture.failedFuture(
            WharfException.format(
                SqlState.IO_ERROR,
                "node %s no longer relays attempt %s",
                transport.getAddress(),
                request.attempt()));
  }

  /** An idle node would keep expired replies. The others belong to running statements. */
  @Override
  public void invalidate(Invalidation invalidation) {
    omittedReplies.cleanUp();
  }

  private CompletableFuture<TaskReply> startMember(RunTask template, RunTaskGroup.Member member) {
    RunTask task = template.withMember(member);
    return transport
        .callNonBlocking(member.node(), task)
        .exceptionally(
            failure -> {
              if (WharfException.from(failure) instanceof NodeUnreachableException unreachable) {
                return new TaskReply.Unreachable(unreachable.isDisconnection());
              }
              throw WharfException.from(failure);
            });
  }

  private CompletableFuture<RunTaskGroup.Reply> collectReplies(
      RunTask template, Map<Integer, CompletableFuture<TaskReply>> pendingReplies) {
    Map<Integer, TaskReply> replies = new LinkedHashMap<>();
    List<Integer> inlineNumbers = new ArrayList<>();
    List<TaskOutput.Exchanged> inlineOutputs = new ArrayList<>();
    pendingReplies.forEach(
        (number, reply) -> {
          if (reply.state() != Future.State.SUCCESS) {
            omittedReplies.put(new AttemptId(template.statement().statementId(), number), reply);
            return;
          }
          replies.put(number, reply.resultNow());
          if (reply.resultNow() instanceof TaskReply.Succeeded succeeded
              && succeeded.output() instanceof TaskOutput.Exchanged output
              && !output.isRetained()) {
            inlineNumbers.add(number);
            inlineOutputs.add(output);
          }
        });
    RunTaskGroup.Reply unmerged = new RunTaskGroup.Reply(replies, List.of());
    CompletableFuture<TaskOutput> merged =
        inlineOutputs.size() < 2 ? null : merger.tryMerge(template, inlineOutputs);
    // The next stage merges the same rows, and reports any error that is not this node's own.
    return merged == null
        ? CompletableFuture.completedFuture(unmerged)
        : merged.handle(
            (output, failure) ->
                failure != null ? unmerged : replaceOutputs(replies, inlineNumbers, output));
  }

  private static RunTaskGroup.Reply replaceOutputs(
      Map<Integer, TaskReply> replies, List<Integer> mergedNumbers, TaskOutput merged) {
    TaskOutput empty = ((TaskOutput.Exchanged) merged).withoutRows();
    for (int number : mergedNumbers) {
      TaskReply.Succeeded reply = (TaskReply.Succeeded) requireNonNull(replies.get(number));
      replies.put(number, reply.withOutput(number == mergedNumbers.getFirst() ? merged : empty));
    }
    return new RunTaskGroup.Reply(replies, mergedNumbers);
  }
}
