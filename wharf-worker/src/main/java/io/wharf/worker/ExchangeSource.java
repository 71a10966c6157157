package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.MorselScheduler;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSource;
import io.wharf.worker.protocol.FetchPages;
import io.wharf.worker.protocol.PageSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One task's input from an exchange. A morsel is a run of pages from one producer. Fetches run
 * ahead of the readers, so that the network and the CPU work at the same time.
 */
final class ExchangeSource implements BatchSource {
  private static final int MORSEL_BYTES = 512 << 10;
  private static final int MAX_PAGES_PER_MORSEL = 32;
  private static final int READ_AHEAD_BYTES = 8 << 20;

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

  private final RpcNode rpc;

  /** The first morsels are fetched, and the others are inline. */
  private final List<FetchPages> requests = new ArrayList<>();

  private final List<List<byte[]>> inlineMorsels = new ArrayList<>();

  /** By morsel index, the fetches that have started and are not read yet. Guarded by this. */
  private final Map<Integer, CompletableFuture<List<byte[]>>> fetches = new HashMap<>();

  private int startedFetchCount;

  ExchangeSource(List<PageSet> inputs, RpcNode rpc) {
    this.rpc = rpc;
    List<byte[]> inlinePages = new ArrayList<>();
    long inlineBytes = 0;
    for (PageSet input : inputs) {
      switch (input) {
        case PageSet.Inline inline -> {
          inlinePages.addAll(inline.pages());
          inlineBytes += inline.byteCount();
        }
        case PageSet.Retained retained -> {
          int step = computePagesPerMorsel(retained.pageCount(), retained.byteCount());
          for (int first = 0; first < retained.pageCount(); first += step) {
            requests.add(
                new FetchPages(retained, first, Math.min(first + step, retained.pageCount())));
          }
        }
      }
    }
    int step = computePagesPerMorsel(inlinePages.size(), inlineBytes);
    for (int first = 0; first < inlinePages.size(); first += step) {
      inlineMorsels.add(inlinePages.subList(first, Math.min(first + step, inlinePages.size())));
    }
  }

  @Override
  public int getMorselCount() {
    return requests.size() + inlineMorsels.size();
  }

  @Override
  public Reader openReader() {
    BatchCodec codec = new BatchCodec();
    return (morselIndex, sink) -> {
      for (byte[] page :
          morselIndex < requests.size()
              ? fetchPages(morselIndex)
              : inlineMorsels.get(morselIndex - requests.size())) {
        if (!sink.accept(codec.decodeTransient(page))) {
          return false;
        }
      }
      return true;
    };
  }

  private static int computePagesPerMorsel(int pageCount, long byteCount) {
    return Math.clamp(
        (long) MORSEL_BYTES * pageCount / Math.max(byteCount, 1), 1, MAX_PAGES_PER_MORSEL);
  }

  private synchronized CompletableFuture<List<byte[]>> takeFetch(int morselIndex) {
    PageSet.Retained source = requests.get(morselIndex).source();
    int readAheadCount =
        (int) (READ_AHEAD_BYTES / Math.max(MORSEL_BYTES, source.byteCount() / source.pageCount()));
    int end = Math.min(requests.size(), morselIndex + 1 + readAheadCount);
    for (; startedFetchCount < end; startedFetchCount++) {
      FetchPages request = requests.get(startedFetchCount);
      fetches.put(startedFetchCount, rpc.call(request.source().node(), request));
    }
    return requireNonNull(fetches.remove(morselIndex));
  }

  private List<byte[]> fetchPages(int morselIndex) {
    FetchPages request = requests.get(morselIndex);
    CompletableFuture<List<byte[]>> fetch = takeFetch(morselIndex);
    try {
      return fetch.isDone() ? fetch.join() : MorselScheduler.callBlocking(fetch::join);
    } catch (CompletionException e) {
      throw new InputLostException(request.source().node(), WharfException.from(e));
    }
  }
}
