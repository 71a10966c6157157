package io.wharf.table;

import io.wharf.error.Completions;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Everything outside this module that it depends on.
 *
 * @param random thread-safe
 * @param clockMillis the wall clock, for timestamps and deadlines
 * @param monotonicMillis a clock that never steps, with any origin, for retention
 * @param executor runs blocking calls in parallel
 */
public record Environment(
    ObjectStore store,
    RandomGenerator random,
    LongSupplier clockMillis,
    LongSupplier monotonicMillis,
    Executor executor) {
  /** The number of calls that {@link #runInParallel} has in flight. */
  public static final int PARALLEL_CALLS = 64;

  /** A call to the object store. */
  public interface StoreAction<T> {
    void run(T item) throws IOException;
  }

  /** A call to the object store that has a result. */
  public interface StoreFunction<T, R> {
    R apply(T item) throws IOException;
  }

  /** Creates an environment whose wall clock never steps. */
  public static Environment createSteady(
      ObjectStore store, RandomGenerator random, LongSupplier clockMillis, Executor executor) {
    return new Environment(store, random, clockMillis, clockMillis, executor);
  }

  /** Returns an environment with the clocks of this machine. */
  public static Environment createSystem(ObjectStore store, Executor executor) {
    return new Environment(
        store,
        new SecureRandom(),
        System::currentTimeMillis,
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        executor);
  }

  public UUID createId() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  /** Runs {@code action} on groups of items; a group starts after the previous one succeeded. */
  public <T> void runInParallel(List<T> items, StoreAction<T> action) {
    for (int start = 0; start < items.size(); start += PARALLEL_CALLS) {
      List<CompletableFuture<Void>> calls = new ArrayList<>();
      for (T item : items.subList(start, Math.min(items.size(), start + PARALLEL_CALLS))) {
        calls.add(startAction(item, action));
      }
      calls.forEach(Completions::join);
    }
  }

  /** Returns the results for {@code items} in their order. A single call stays on this thread. */
  public <T, R> List<R> mapInParallel(List<T> items, StoreFunction<T, R> function)
      throws IOException {
    if (items.size() == 1) {
      return List.of(function.apply(items.getFirst()));
    }
    Map<Integer, R> results = new ConcurrentSkipListMap<>();
    runAllInParallel(
        IntStream.range(0, items.size()).boxed().toList(),
        index -> results.put(index, function.apply(items.get(index))));
    return List.copyOf(results.values());
  }

  /** Like {@link #runInParallel}, but awaits a whole group, and throws what its action threw. */
  public <T> void runAllInParallel(List<T> items, StoreAction<T> action) throws IOException {
    for (int start = 0; start < items.size(); start += PARALLEL_CALLS) {
      awaitAction(
          CompletableFuture.allOf(
              items.subList(start, Math.min(items.size(), start + PARALLEL_CALLS)).stream()
                  .map(item -> startAction(item, action))
                  .toArray(CompletableFuture<?>[]::new)));
    }
  }

  /** Runs {@code action} on the executor. */
  public <T> CompletableFuture<Void> startAction(T item, StoreAction<T> action) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            action.run(item);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  /** Waits for the result of {@link #startAction}, and throws what its action threw. */
  public static void awaitAction(CompletableFuture<Void> action) throws IOException {
    try {
      action.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
      throw WharfException.from(e);
    }
  }
}
