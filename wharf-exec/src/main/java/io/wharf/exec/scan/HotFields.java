package io.wharf.exec.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.schema.Field;
import java.time.Duration;
import java.util.List;

/**
 * The fields of one table that recent scans on this node read from the cache. Thread-safe.
 *
 * <p>Invariant: a committed file stores each field, so a rollback cannot give its id to another
 * type.
 */
final class HotFields {
  static final Duration RETENTION = Duration.ofMinutes(10);

  /** By id, so that an altered field replaces its former definition. */
  private final Cache<Integer, Field> fields =
      Caffeine.newBuilder().expireAfterWrite(RETENTION).executor(Runnable::run).build();

  void addField(Field field) {
    fields.put(field.id(), field);
  }

  List<Field> listFields() {
    return List.copyOf(fields.asMap().values());
  }
}
