package io.wharf.exec.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.pipeline.Batches;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.Domain;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a {@link KeySet} from several threads. Each sink sorts its own keys, so that {@link
 * #build} only merges. Thread-safe.
 */
public final class KeySetBuilder implements AutoCloseable {
  private static final int MIN_COMPACTION_SIZE = 1 << 16;

  /** The most keys that a sink holds if it can pass them to {@link #runConsumer}. */
  private static final int RUN_KEY_COUNT = 1 << 20;

  /** Finished sinks may hold this part of the memory pool before their keys become a run. */
  private static final int FINISHED_SINKS_RATIO = 8;

  private final List<Type> types;
  private final int[] keyColumnIndexes;
  private final MemoryPool memoryPool;
  private final @Nullable Consumer<KeySet> runConsumer;
  private final Set<Sink> sinks = Collections.synchronizedSet(new LinkedHashSet<>());

  /** An operator that has spilled uses a new sink for each part, so their number has no bound. */
  @GuardedBy("this")
  private final List<Sink> finishedSinks = new ArrayList<>();

  @GuardedBy("this")
  private long finishedBytes;

  /** Creates a builder of the {@code keys} of batches whose columns are {@code inputs}. */
  public KeySetBuilder(List<Variable> keys, List<Variable> inputs, MemoryPool memoryPool) {
    this(keys, inputs, memoryPool, null);
  }

  /**
   * Creates a builder of bounded memory, unless {@code runConsumer} is null. Its result lacks the
   * keys that the consumer has received, which happens on the sinks' threads.
   */
  public KeySetBuilder(
      List<Variable> keys,
      List<Variable> inputs,
      MemoryPool memoryPool,
      @Nullable Consumer<KeySet> runConsumer) {
    this.runConsumer = runConsumer;
    this.types = Expressions.getTypes(keys);
    this.keyColumnIndexes = keys.stream().mapToInt(inputs::indexOf).toArray();
    this.memoryPool = memoryPool;
  }

  /** Returns a sink for one thread. */
  public BatchSink createSink() {
    Sink sink = new Sink();
    sinks.add(sink);
    return sink;
  }

  /** Returns the keys without a NULL. Called after every sink has finished. */
  public KeySet build() {
    return mergeSinks(List.copyOf(sinks));
  }

  /** Passes the keys of the finished sinks to {@code consumer} once they take much memory. */
  private void addFinishedSink(Sink sink, Consumer<KeySet> consumer) {
    List<Sink> merged;
    synchronized (this) {
      finishedSinks.add(sink);
      finishedBytes += sink.reservation.getBytes();
      if (finishedBytes <= memoryPool.getLimitBytes() / FINISHED_SINKS_RATIO) {
        return;
      }
      merged = List.copyOf(finishedSinks);
      finishedSinks.clear();
      finishedBytes = 0;
    }
    consumer.accept(mergeSinks(merged));
    for (Sink stored : merged) {
      stored.result = new ResidentKeys(new long[0]);
      stored.reservation.close();
      sinks.remove(stored);
    }
  }

  private KeySet mergeSinks(List<Sink> merged) {
    List<KeySet> parts = new ArrayList<>();
    for (Sink sink : merged) {
      parts.add(new KeySet(types, sink.result, sink.bounds));
    }
    return parts.isEmpty() ? new KeySet(types, new long[0], List.of()) : KeySet.union(parts);
  }

  /** Releases the builder's memory reservations, after success or failure. */
  @Override
  public void close() {
    sinks.forEach(sink -> sink.reservation.close());
  }

  /** Returns the bounds of {@code rows[0, count)} of {@code column}, none of which is NULL. */
  private static Domain.Range computeBounds(Type type, ColumnVector column, int[] rows, int count) {
    if (column instanceof LongColumn longs && count == rows[count - 1] + 1) {
      LongColumn bounded = Batches.computeBounds(longs, count);
      return Domain.Range.between(Value.of(bounded.minimum()), Value.of(bounded.maximum()));
    }
    int leastRow = rows[0];
    int greatestRow = rows[0];
    for (int i = 1; i < count; i++) {
      int row = rows[i];
      leastRow =
          Ordering.compareRows(type.kind(), column, row, column, leastRow) < 0 ? row : leastRow;
      greatestRow =
          Ordering.compareRows(type.kind(), column, row, column, greatestRow) > 0
              ? row
              : greatestRow;
    }
    return Domain.Range.between(column.getValue(leastRow), column.getValue(greatestRow));
  }

  private final class Sink implements BatchSink {
    private final MemoryReservation reservation = memoryPool.createReservation();
    private final List<Domain.Range> bounds = new ArrayList<>();
    private long[] keys = {};
    private int keyCount;
    private SortedKeys result = new ResidentKeys(keys);
    private int[] rows = {};
    private long[] hashes = {};

    @Override
    public boolean accept(Batch batch) {
      Batch keyColumns = batch.selectColumns(keyColumnIndexes);
      if (rows.length < batch.rowCount()) {
        rows = new int[Gatherer.roundCapacity(batch.rowCount())];
        hashes = new long[rows.length];
      }
      Arrays.setAll(rows, row -> row);
      int count = KeySet.removeNullRows(keyColumns, rows, batch.rowCount());
      if (count == 0) {
        return true;
      }
      reserveKeys(count);
      for (int i = 0; i < types.size(); i++) {
        Domain.Range range = computeBounds(types.get(i), keyColumns.getColumn(i), rows, count);
        if (i == bounds.size()) {
          bounds.add(range);
        } else {
          bounds.set(i, KeySet.spanRanges(types.get(i), bounds.get(i), range));
        }
      }
      long[] source = hashes;
      if (KeySet.holdsValues(types)) {
        source = ((LongColumn) keyColumns.getColumn(0)).values();
      } else {
        Hashing.hashRowsStably(types, keyColumns, hashes);
      }
      for (int i = 0; i < count; i++) {
        keys[keyCount++] = source[rows[i]];
      }
      return true;
    }

    @Override
    public void finish() {
      sortDistinct();
      result = new ResidentKeys(Arrays.copyOf(keys, keyCount));
      result = runConsumer == null ? BitmapKeys.convertIfLarge(result) : result;
      keys = new long[0];
      // The union takes as much again.
      reservation.resize(Math.min(reservation.getBytes(), 2L * Long.BYTES * keyCount));
      rows = new int[0];
      hashes = keys;
      if (runConsumer != null) {
        addFinishedSink(this, runConsumer);
      }
    }

    /** Removes duplicates before growing, so that memory follows the number of distinct keys. */
    private void reserveKeys(int count) {
      if (keyCount + count <= keys.length) {
        return;
      }
      if (keyCount >= MIN_COMPACTION_SIZE) {
        sortDistinct();
      }
      if (runConsumer != null && keyCount >= RUN_KEY_COUNT / 2) {
        runConsumer.accept(new KeySet(types, Arrays.copyOf(keys, keyCount), bounds));
        keyCount = 0;
        bounds.clear();
      }
      long capacity =
          Math.min(4L * (keyCount + count), runConsumer == null ? Long.MAX_VALUE : RUN_KEY_COUNT);
      if (capacity > keys.length && !reservation.tryResize(capacity * Long.BYTES)) {
        capacity = Math.min(capacity, 3L * (keyCount + count) / 2);
      }
      if (capacity > keys.length) {
        reservation.resize(capacity * Long.BYTES);
        HeapGuard.requireSpace(capacity * Long.BYTES);
        keys = Arrays.copyOf(keys, Math.toIntExact(capacity));
      }
    }

    private void sortDistinct() {
      Arrays.sort(keys, 0, keyCount);
      int distinctCount = Math.min(1, keyCount);
      for (int i = 1; i < keyCount; i++) {
        if (keys[i] != keys[distinctCount - 1]) {
          keys[distinctCount++] = keys[i];
        }
      }
      keyCount = distinctCount;
    }
  }
}
