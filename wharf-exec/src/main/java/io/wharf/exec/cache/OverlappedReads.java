package io.wharf.exec.cache;

import io.wharf.error.Completions;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.PurgeFence;
import io.wharf.exec.morsel.StoreThrottle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Overlaps the requests for small remote files and ranges, whose latency would otherwise add up.
 *
 * <p>Invariant: no read outlives the call, so a purge that waits for a task also waits for them.
 */
public final class OverlappedReads {
  /** The most files of one call. */
  public static final int MAX_FILE_COUNT = 32;

  private OverlappedReads() {}

  /** Returns the results of {@code reader} in the order of {@code files}, or throws one failure. */
  static <F, T> List<T> readFiles(List<F> files, Function<F, T> reader) {
    List<CompletableFuture<T>> reads =
        files.stream()
            .map(
                file ->
                    CompletableFuture.supplyAsync(
                        PurgeFence.bindToCurrentTask(() -> reader.apply(file)),
                        StoreThrottle::startThread))
            .toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    var _ = MorselScheduler.callBlocking(() -> Completions.join(all));
    return reads.stream().map(CompletableFuture::resultNow).toList();
  }
}
