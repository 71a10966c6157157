package io.wharf.coordinator.view;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One process's access to the chains. A write that fails is lost, or takes effect much later. */
final class SimulatedSegmentStore extends ForwardingObjectStore {
  static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final ObjectStore store;
  private final EventLoop loop;
  private final SimulatedProcess process;
  private final ViewBug bug;
  private final double faultProbability;

  SimulatedSegmentStore(
      ObjectStore store,
      EventLoop loop,
      SimulatedProcess process,
      ViewBug bug,
      double faultProbability) {
    super(store);
    this.store = store;
    this.loop = loop;
    this.process = process;
    this.bug = bug;
    this.faultProbability = faultProbability;
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    transferMessage();
    if (loop.drawBoolean(4 * faultProbability)) {
      if (loop.drawBoolean(0.5)) {
        loop.countEvent("LostSegment");
      } else {
        loop.schedule(
            loop.getRandom().nextLong(MAX_DELAY_NANOS), () -> completeLateWrite(name, parts));
      }
      throw new IOException("the request timed out");
    }
    store.put(name, parts);
    transferMessage();
  }

  @Override
  public byte[] get(String name) throws IOException {
    transferMessage();
    byte[] content = store.get(name);
    if (content != null && name.contains("-1.")) {
      loop.countEvent("LoadedDelta");
      if (bug == ViewBug.SKIPPED_STORED_DELTA) {
        content = store.get(name.replace("-1.", "-2."));
      }
    } else if (bug == ViewBug.SKIPPED_STORED_DELTA && name.contains("-2.")) {
      content = null;
    }
    transferMessage();
    return content;
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    transferMessage();
    List<ObjectInfo> objects = store.list(prefix);
    transferMessage();
    return objects;
  }

  @Override
  public void delete(String name) throws IOException {
    transferMessage();
    if (bug != ViewBug.PURGE_SKIPS_CHAINS) {
      store.delete(name);
    }
  }

  private void completeLateWrite(String name, List<ByteBuffer> parts) {
    try {
      store.put(name, parts);
      loop.countEvent("LateSegment");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void transferMessage() throws IOException {
    long maxNanos = TimeUnit.MILLISECONDS.toNanos(loop.drawBoolean(faultProbability) ? 3000 : 30);
    process.sleep(loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(1), maxNanos));
    if (loop.drawBoolean(faultProbability / 4)) {
      throw new IOException("503 Service Unavailable");
    }
  }
}
