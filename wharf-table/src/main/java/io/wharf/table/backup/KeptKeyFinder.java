package io.wharf.table.backup;

import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.storage.ObjectStore;
import io.wharf.table.TableState;
import io.wharf.table.backup.KeyColumns.KeyColumn;
import io.wharf.type.Value;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tests the rows that a restore keeps in one table against the tombstones of other tables. */
final class KeptKeyFinder {
  /** Bounds the distinct values of one column that are held in memory. */
  private static final long MAX_VALUE_BYTES = 256L << 20;

  private static final int ENTRY_BYTES = 80;

  private record ColumnTest(KeyColumn column, List<TombstoneSet> sets) {}

  private final TableState table;
  private final @Nullable Field key;
  private final List<RestoredSet> repeatedSets;
  private final ObjectStore store;
  private final Function<TombstoneSet, RestoredSet> setLoader;

  /** The members of one domain would repeat a test. */
  private final Set<ColumnTest> passedTests = new HashSet<>();

  /**
   * Reads {@code table} from {@code store}.
   *
   * @param key the column from which the restore erases the keys of {@code repeatedSets}, if any
   * @param setLoader returns all tombstones of a set
   */
  KeptKeyFinder(
      TableState table,
      @Nullable Field key,
      List<RestoredSet> repeatedSets,
      ObjectStore store,
      Function<TombstoneSet, RestoredSet> setLoader) {
    this.table = table;
    this.key = key;
    this.repeatedSets = repeatedSets;
    this.store = store;
    this.setLoader = setLoader;
  }

  /** Returns whether {@code column} may keep a key that {@code owner} has erased. */
  boolean mayKeepErasedKey(KeyColumn column, TableDefinition owner) {
    Set<Value> values =
        column.isComputed()
            ? null
            : findKeptValues(new ColumnTest(column, TableKeys.listTombstoneSets(owner)));
    return values == null || !values.isEmpty();
  }

  /**
   * Returns whether {@code column} keeps a value that {@code owner} may have erased, and that no
   * live column has. A value that a key was computed from cannot be tested, so each one counts.
   *
   * @param liveColumnFinder returns the columns in {@code liveStore} that continue {@code column}
   */
  boolean mayReviveErasedKey(
      KeyColumn column,
      TableDefinition owner,
      ObjectStore liveStore,
      Supplier<Map<TableState, List<Field>>> liveColumnFinder) {
    return mayReviveValue(
        new ColumnTest(column, TableKeys.listTombstoneSets(owner)), liveStore, liveColumnFinder);
  }

  /** Returns whether {@code field} keeps any value that no live column has. */
  boolean mayReviveValue(
      Field field, ObjectStore liveStore, Supplier<Map<TableState, List<Field>>> liveColumnFinder) {
    return mayReviveValue(
        new ColumnTest(new KeyColumn(field, true), List.of()), liveStore, liveColumnFinder);
  }

  private boolean mayReviveValue(
      ColumnTest test,
      ObjectStore liveStore,
      Supplier<Map<TableState, List<Field>>> liveColumnFinder) {
    if (passedTests.contains(test)) {
      return false;
    }
    Set<Value> values = findKeptValues(test);
    if (values == null) {
      return true;
    }
    try {
      liveColumnFinder
          .get()
          .forEach(
              (holder, fields) ->
                  fields.stream()
                      .takeWhile(_ -> !values.isEmpty())
                      .forEach(
                          field ->
                              ErasedRowFinder.visitValues(
                                  liveStore, holder, field, null, () -> values::remove)));
    } catch (WharfException | UncheckedIOException _) {
      // An unreadable table proves no key.
      return true;
    }
    if (values.isEmpty()) {
      passedTests.add(test);
    }
    return !values.isEmpty();
  }

  /** Returns null if the values cannot be collected. */
  private @Nullable Set<Value> findKeptValues(ColumnTest test) {
    Field field = test.column.field();
    if (field.type().isNested()) {
      return null;
    }
    boolean isComputed = test.column.isComputed();
    ErasedRowFinder tombstones =
        new ErasedRowFinder(
            field, isComputed ? List.of() : test.sets.stream().map(setLoader).toList());
    Set<Value> values = ConcurrentHashMap.newKeySet();
    AtomicLong byteCount = new AtomicLong();
    ErasedRowFinder.visitValues(
        store,
        table,
        field,
        key == null ? null : new ErasedRowFinder(key, repeatedSets),
        () -> {
          Predicate<Value> mayBeErased = isComputed ? _ -> true : tombstones.createKeyPredicate();
          return value -> {
            if (byteCount.get() <= MAX_VALUE_BYTES
                && mayBeErased.test(value)
                && values.add(value)) {
              byteCount.addAndGet(
                  ENTRY_BYTES
                      + (value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0));
            }
          };
        });
    return byteCount.get() > MAX_VALUE_BYTES ? null : values;
  }
}
