package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.RunTask;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.tuning.BusyTimer;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSource;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.DoubleAdder;
import org.jspecify.annotations.Nullable;

/**
 * One task's input from an exchange. A morsel is a run of pages from one producer. Fetches run
 * ahead of the readers, so that the network and the CPU work at the same time.
 */
final class ExchangeSource implements BatchSource {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MORSEL_BYTES = Math.min(4, CORE_COUNT) * (128 << 10);
  private static final int MAX_PAGES_PER_MORSEL = 32;
  private static final int READ_AHEAD_BYTES = 8 << 20;

  /**
   * A longer input has only this much in flight, because that is queued on the network before the
   * messages of short queries. Each reply makes room for the next fetch, even while no reader runs.
   */
  static final int BULK_READ_AHEAD_BYTES = Math.min(READ_AHEAD_BYTES, CORE_COUNT * (512 << 10));

  /** A smaller fetch counts as this size, which bounds the number in flight. */
  private static final int MIN_FETCH_BYTES = 16 << 10;

  /**
   * Thrown when a producer's pages cannot be read, so that the scheduler runs the producer again.
   */
  static final class InputLostException extends WharfException {
    private static final long serialVersionUID = 1;

    private final transient NodeAddress node;

    InputLostException(NodeAddress node, WharfException cause) {
      super(
          SqlState.IO_ERROR,
          "exchange output on node " + node + " is lost: " + cause.getMessage(),
          cause);
      this.node = node;
    }

    NodeAddress getNode() {
      return node;
    }
  }

  private record Fetch(NodeAddress node, FetchPages request, long estimatedBytes) {}

  private final RunTask task;
  private final ExchangePages input;
  private final DoubleAdder readMorselCount = new DoubleAdder();
  private final ExchangeClient client;
  private final ProducerLosses losses;
  private final FetchBudget budget;
  private final BusyTimer waitTimer;
  private final int maxInFlightBytes;

  /** The first morsels are fetched, and the others are inline. */
  private final List<Fetch> fetches = new ArrayList<>();

  private final List<List<byte[]>> inlineMorsels = new ArrayList<>();

  /** By morsel index, the fetches that have started and are not read yet. Guarded by this. */
  @GuardedBy("this")
  private final Map<Integer, CompletableFuture<List<byte[]>>> replies = new HashMap<>();

  @GuardedBy("this")
  private int startedFetchCount;

  @GuardedBy("this")
  private long readAheadBytes;

  @GuardedBy("this")
  private long inFlightBytes;

  ExchangeSource(
      RunTask task,
      int exchangeId,
      ExchangeClient client,
      ProducerLosses losses,
      FetchBudget budget,
      BusyTimer waitTimer) {
    this.waitTimer = waitTimer;
    this.budget = budget;
    this.client = client;
    this.losses = losses;
    this.task = task;
    this.input = requireNonNull(task.inputs().get(exchangeId));
    long byteCount = Arrays.stream(input.byteCounts()).sum();
    boolean isBulk =
        byteCount > FastPath.BULK_REPLY_WINDOW.scaleLimit(READ_AHEAD_BYTES)
            || (StoreThrottle.isBulkJob() && FastPath.BULK_REPLY_WINDOW.admits(byteCount));
    this.maxInFlightBytes = isBulk ? BULK_READ_AHEAD_BYTES : READ_AHEAD_BYTES;
    List<byte[]> inlinePages = new ArrayList<>(input.inlinePages());
    int producerCount = input.nodes().size();
    for (int i = 0; i < producerCount; i++) {
      // Each task starts at another producer, so that no producer serves all of them at once.
      int index = (i + task.taskIndex() * producerCount / task.taskCount()) % producerCount;
      AttemptId attempt =
          new AttemptId(task.statement().statementId(), input.attemptNumbers()[index]);
      int endPage = input.endPages()[index];
      List<byte[]> pushed =
          client.takePushedPages(
              new FetchPages(attempt, exchangeId, input.firstPages()[index], endPage, false));
      if (pushed != null) {
        inlinePages.addAll(pushed);
        continue;
      }
      int pageCount = endPage - input.firstPages()[index];
      int step = computePagesPerMorsel(pageCount, input.byteCounts()[index]);
      for (int first = input.firstPages()[index]; first < endPage; first += step) {
        int end = Math.min(first + step, endPage);
        fetches.add(
            new Fetch(
                input.nodes().get(index),
                new FetchPages(attempt, exchangeId, first, end, isBulk),
                Math.max(MIN_FETCH_BYTES, input.byteCounts()[index] * (end - first) / pageCount)));
      }
    }

    int step =
        computePagesPerMorsel(
            inlinePages.size(), inlinePages.stream().mapToLong(page -> page.length).sum());
    for (int first = 0; first < inlinePages.size(); first += step) {
      inlineMorsels.add(inlinePages.subList(first, Math.min(first + step, inlinePages.size())));
    }
  }

  @Override
  public int getMorselCount() {
    return fetches.size() + inlineMorsels.size();
  }

  @Override
  public long estimateByteCount() {
    return countBytes(input);
  }

  @Override
  public Reader openReader() {
    BatchCodec codec = new BatchCodec();
    return (morselIndex, sink) -> {
      List<byte[]> pages =
          morselIndex < fetches.size()
              ? waitTimer.measure(() -> fetchPages(morselIndex))
              : inlineMorsels.get(morselIndex - fetches.size());
      for (byte[] page : pages) {
        if (!sink.accept(codec.decodeTransient(page))) {
          return false;
        }
        readMorselCount.add(1.0 / pages.size());
      }
      return true;
    };
  }

  /** Returns false if the task scans its own part of a table, to which the exchange is joined. */
  boolean isMainInput() {
    return !PlanNodes.containsMatch(
        task.fragment().root(), node -> node instanceof PlanNode.Scan scan && !scan.replicated());
  }

  /** Returns the bytes that were read, as a fraction of those of all the task's exchanges. */
  double estimateTaskFraction() {
    long taskBytes = task.inputs().values().stream().mapToLong(ExchangeSource::countBytes).sum();
    return Math.min(1, readMorselCount.sum() / Math.max(1, getMorselCount()))
        * countBytes(input)
        / Math.max(1, taskBytes);
  }

  private static long countBytes(ExchangePages pages) {
    return Arrays.stream(pages.byteCounts()).sum()
        + pages.inlinePages().stream().mapToLong(page -> page.length).sum();
  }

  private static int computePagesPerMorsel(int pageCount, long byteCount) {
    return Math.clamp(
        (long) MORSEL_BYTES * pageCount / Math.max(byteCount, 1), 1, MAX_PAGES_PER_MORSEL);
  }

  /** Gives up the replies that no reader has taken. */
  synchronized void close() {
    startedFetchCount = fetches.size();
    replies.keySet().forEach(index -> budget.releaseReadAhead(fetches.get(index).estimatedBytes()));
    replies.clear();
  }

  /** Reads ahead of {@code morselIndex}, and returns its reply, or null if it has not started. */
  private synchronized @Nullable CompletableFuture<List<byte[]>> takeReply(int morselIndex) {
    startFetches(morselIndex);
    CompletableFuture<List<byte[]>> reply = replies.remove(morselIndex);
    if (reply != null) {
      readAheadBytes -= fetches.get(morselIndex).estimatedBytes();
    }
    return reply;
  }

  /** Starts the fetches up to {@code neededIndex}, and further ones within the limits. */
  private synchronized void startFetches(int neededIndex) {
    while (startedFetchCount < fetches.size()
        && (startedFetchCount <= neededIndex
            || (readAheadBytes < READ_AHEAD_BYTES && inFlightBytes < maxInFlightBytes))) {
      int index = startedFetchCount;
      Fetch fetch = fetches.get(index);
      if (!budget.tryReserveReadAhead(fetch.estimatedBytes())) {
        startedFetchCount = Math.max(index, neededIndex + 1);
        break;
      }
      startedFetchCount++;
      readAheadBytes += fetch.estimatedBytes();
      inFlightBytes += fetch.estimatedBytes();
      CompletableFuture<List<byte[]>> reply = startFetch(fetch);
      replies.put(index, reply);
      var _ = reply.thenRun(() -> recordArrival(fetch));
    }
  }

  private synchronized void recordArrival(Fetch fetch) {
    inFlightBytes -= fetch.estimatedBytes();
    if (maxInFlightBytes < READ_AHEAD_BYTES) {
      startFetches(-1);
    }
  }

  private CompletableFuture<List<byte[]>> startFetch(Fetch fetch) {
    return losses.watchFetch(
        fetch.node(),
        client.fetchPages(fetch.node(), fetch.request(), task.statement().coordinator()));
  }

  private List<byte[]> fetchPages(int morselIndex) {
    Fetch fetch = fetches.get(morselIndex);
    CompletableFuture<List<byte[]>> reply = takeReply(morselIndex);
    try {
      if (reply == null) {
        return MorselScheduler.callBlocking(
            () -> budget.runFetch(fetch.estimatedBytes(), () -> startFetch(fetch).join()));
      }
      return reply.isDone() ? reply.join() : MorselScheduler.callBlocking(reply::join);
    } catch (CompletionException e) {
      throw new InputLostException(fetch.node(), WharfException.from(e));
    } finally {
      if (reply != null) {
        budget.releaseReadAhead(fetch.estimatedBytes());
      }
    }
  }
}
