package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.DoubleSupplier;

/** One process's connection to the shared store. A write that fails may still take effect later. */
final class SimulatedStore extends ForwardingObjectStore {
  private final ObjectStore store;
  private final EventLoop loop;
  private final SimulatedProcess process;
  private final DoubleSupplier faultProbability;
  long outageEndNanos;
  long diskFullEndNanos;

  SimulatedStore(
      ObjectStore store,
      EventLoop loop,
      SimulatedProcess process,
      DoubleSupplier faultProbability) {
    super(store);
    this.store = store;
    this.loop = loop;
    this.process = process;
    this.faultProbability = faultProbability;
  }

  @Override
  public byte[] get(String name) throws IOException {
    transferMessage();
    byte[] content = store.get(name);
    transferMessage();
    return content;
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    transferMessage();
    if (loop.getNanos() < diskFullEndNanos) {
      throw new WharfException(SqlState.DISK_FULL, "no space left on device");
    }
    if (loop.drawBoolean(faultProbability.getAsDouble())) {
      loop.schedule(drawStallNanos(), () -> completeLateWrite(name, content));
      throw new IOException("the request timed out");
    }
    boolean isCreated = store.putIfAbsent(name, content);
    transferMessage();
    return isCreated;
  }

  private void completeLateWrite(String name, byte[] content) {
    try {
      if (store.putIfAbsent(name, content)) {
        loop.countEvent("LateWrite");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void transferMessage() throws IOException {
    process.sleep(
        loop.drawBoolean(faultProbability.getAsDouble())
            ? drawStallNanos()
            : loop.drawNanos(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(30)));
    if (loop.getNanos() < outageEndNanos || loop.drawBoolean(faultProbability.getAsDouble())) {
      throw new IOException("503 Service Unavailable");
    }
  }

  private long drawStallNanos() {
    return loop.drawNanos(MILLISECONDS.toNanos(5), SECONDS.toNanos(5));
  }
}
