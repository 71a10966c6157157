package io.wharf.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The only durable state: named byte strings with atomic, durable, read-after-write consistent
 * writes. Names are relative and separated by '/'. Calls block and are thread-safe.
 *
 * <p>A write that throws has an unknown outcome: it may have completed, or may complete later. The
 * exception is SQLSTATE 53100, a full disk, which means that it had no effect.
 */
public interface ObjectStore extends AutoCloseable {
  /** The limit of one DeleteObjects request. {@link #deleteAll} divides a longer list. */
  int MAX_DELETION_COUNT = 1000;

  /** An entry of a listing. */
  record ObjectInfo(String name, long size) {}

  /** Creates or atomically replaces an object from the remaining bytes of {@code parts}. */
  void put(String name, List<ByteBuffer> parts) throws IOException;

  /**
   * Creates an object, or returns false if it exists, possibly from an earlier attempt of this
   * call.
   */
  boolean putIfAbsent(String name, byte[] content) throws IOException;

  /**
   * Atomically replaces an object that holds {@code expected}. Returns false if it is absent or
   * differs, possibly from an earlier attempt of this call, or if a concurrent write interfered.
   */
  boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException;

  /**
   * Returns the whole object, or null if it is absent. The result is durable and never from a
   * cache.
   */
  byte @Nullable [] get(String name) throws IOException;

  /** Like {@link #get}, but throws {@link NoSuchFileException} if the object is absent. */
  default byte[] getExisting(String name) throws IOException {
    byte[] bytes = get(name);
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return bytes;
  }

  /**
   * Reads exactly {@code length} bytes at {@code offset} of an immutable object.
   *
   * @throws java.nio.file.NoSuchFileException if the object is absent
   */
  default byte[] getRange(String name, long offset, int length) throws IOException {
    byte[] range = new byte[length];
    readRange(name, offset, length, range);
    return range;
  }

  /** Like {@link #getRange}, but stores the bytes at the start of {@code target}. */
  void readRange(String name, long offset, int length, byte[] target) throws IOException;

  /** Returns the objects whose names start with {@code prefix}, ordered by name. */
  List<ObjectInfo> list(String prefix) throws IOException;

  /** Like {@link #list}, for only the names that sort after {@code startName}. */
  default List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    return list(prefix).stream().filter(object -> object.name().compareTo(startName) > 0).toList();
  }

  /** Deletes an object if it exists. */
  void delete(String name) throws IOException;

  /**
   * Deletes any number of objects, in no order. If the store refuses some, the others are still
   * deleted.
   */
  default void deleteAll(List<String> names) throws IOException {
    StoreSteps.attemptAll(names, this::delete);
  }

  /**
   * Frees the space of writes that started more than {@code minimumAge} ago and never completed. It
   * is always safe: a write that is still running starts again.
   */
  default void removeAbandonedWrites(Duration minimumAge) throws IOException {}

  /** Frees a part of the space that a full store has set aside for garbage collection. */
  default void releaseReservedSpace() throws IOException {}

  /** Lists the content that a versioned store keeps of replaced and deleted objects. */
  default List<ObjectInfo> listNoncurrentVersions(String prefix) throws IOException {
    return List.of();
  }

  /**
   * Permanently deletes the content that a versioned store keeps of replaced and deleted objects
   * whose names start with {@code prefix}.
   */
  default void deleteNoncurrentVersions(String prefix) throws IOException {
    deleteNoncurrentVersions(prefix, _ -> true);
  }

  /**
   * Like {@link #deleteNoncurrentVersions(String)}, for the names that match {@code nameFilter}.
   */
  default void deleteNoncurrentVersions(String prefix, Predicate<String> nameFilter)
      throws IOException {}

  /** Returns whether each call is a request to a service, and so takes milliseconds. */
  default boolean isRemote() {
    return false;
  }

  /** Returns whether the service has throttled a request in the last few seconds. Never blocks. */
  default boolean isThrottled() {
    return false;
  }

  /** Returns the time by the service's own clock, if it has reported one. Never blocks. */
  default OptionalLong estimateClockMillis() {
    return OptionalLong.empty();
  }

  @Override
  void close();
}
