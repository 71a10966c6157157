package io.wharf.worker;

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
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** One task's input from an exchange. A morsel is a run of pages from one producer. */
final class ExchangeSource implements BatchSource {
  private static final int MORSEL_BYTES = 512 << 10;
  private static final int MAX_PAGES_PER_MORSEL = 32;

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

  private final List<Supplier<List<byte[]>>> morsels = new ArrayList<>();

  ExchangeSource(List<PageSet> inputs, RpcNode rpc) {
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
            FetchPages request =
                new FetchPages(retained, first, Math.min(first + step, retained.pageCount()));
            morsels.add(() -> MorselScheduler.callBlocking(() -> fetchPages(rpc, request)));
          }
        }
      }
    }
    int step = computePagesPerMorsel(inlinePages.size(), inlineBytes);
    for (int first = 0; first < inlinePages.size(); first += step) {
      List<byte[]> pages = inlinePages.subList(first, Math.min(first + step, inlinePages.size()));
      morsels.add(() -> pages);
    }
  }

  @Override
  public int getMorselCount() {
    return morsels.size();
  }

  @Override
  public Reader openReader() {
 BatchCodec codec = new BatchCodec();
    return (morselIndex, sink) -> {
      for (byte[] page : morsels.get(morselIndex).get()) {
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

  private static List<byte[]> fetchPages(RpcNode rpc, FetchPages request) {
    try {
      return rpc.call(request.source().node(), request).join();
    } catch (CompletionException e) {
      throw new InputLostException(request.source().node(), WharfException.from(e));
    }
  }
}
