package io.wharf.coordinator.validation;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Lets concurrent questions about the same rows share passes over them. One pass runs for a key at
 * a time, and the questions that arrive meanwhile form the next. Thread-safe.
 *
 * @param <K> identifies the rows
 * @param <Q> a question
 */
final class SharedPasses<K, Q> {
  private static final int MAX_QUESTIONS_PER_PASS = 64;

  private record Waiter<Q>(Q question, CompletableFuture<Boolean> answer) {}

  private final BiFunction<K, List<Q>, BitSet> pass;
  private final Executor executor;

  /** Has a key while one of its passes runs. */
  @GuardedBy("this")
  private final Map<K, Queue<Waiter<Q>>> waitersByKey = new HashMap<>();

  /** {@code pass} returns the indexes of the questions whose answer is true. */
  SharedPasses(BiFunction<K, List<Q>, BitSet> pass, Executor executor) {
    this.pass = pass;
    this.executor = executor;
  }

  CompletableFuture<Boolean> ask(K key, Q question) {
    Waiter<Q> waiter = new Waiter<>(question, new CompletableFuture<>());
    boolean isFirst;
    synchronized (this) {
      isFirst = !waitersByKey.containsKey(key);
      waitersByKey.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(waiter);
    }
    if (isFirst) {
      executor.execute(() -> runPasses(key));
    }
    return waiter.answer();
  }

  private void runPasses(K key) {
    for (List<Waiter<Q>> waiters = takeWaiters(key);
        !waiters.isEmpty();
        waiters = takeWaiters(key)) {
      try {
        BitSet answers = pass.apply(key, waiters.stream().map(Waiter::question).toList());
        for (int index = 0; index < waiters.size(); index++) {
          waiters.get(index).answer().complete(answers.get(index));
        }
      } catch (RuntimeException | Error e) {
        waiters.forEach(waiter -> waiter.answer().completeExceptionally(e));
      }
    }
  }

  private synchronized List<Waiter<Q>> takeWaiters(K key) {
    Queue<Waiter<Q>> queue = requireNonNull(waitersByKey.get(key));
    List<Waiter<Q>> waiters = new ArrayList<>();
    while (!queue.isEmpty() && waiters.size() < MAX_QUESTIONS_PER_PASS) {
      waiters.add(queue.remove());
    }
    if (waiters.isEmpty()) {
      waitersByKey.remove(key);
    }
    return waiters;
  }
}
