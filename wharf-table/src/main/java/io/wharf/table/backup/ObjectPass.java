package io.wharf.table.backup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.table.log.Corruption;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and checks objects in parallel, and optionally copies those that are intact. */
final class ObjectPass {
  private static final int CONCURRENT_OBJECT_COUNT = 16;
  private static final int CHUNK_BYTES = 16 << 20;

  private interface ObjectAction {
    /** Returns null if the object is intact. */
    @Nullable Corruption run(String name) throws IOException;
  }

  private final ObjectStore source;
  private final LongAdder byteCount = new LongAdder();

  /** A store's writes take whole objects, so those in flight share a third of the heap. */
  private final int maxChunkCount =
      (int) Math.max(1, HeapShare.BACKUP_CHUNKS.getBytes() / CHUNK_BYTES);

  private final Semaphore chunkPermits = new Semaphore(maxChunkCount, true);

  ObjectPass(ObjectStore source) {
    this.source = source;
  }

  /** Returns the size of the intact objects that were read. */
  long getByteCount() {
    return byteCount.sum();
  }

  List<Corruption> checkObjects(ReachableObjects objects, Predicate<String> nameFilter) {
    return runOnEach(
        objects.getNames().stream().filter(nameFilter).toList(),
        name -> {
          try {
            DataFile file = objects.findDataFile(name);
            RangeReader content =
                file == null
                    ? RangeReader.of(name, source.getExisting(name))
                    : RangeReader.of(source, name, file.byteSize());
            objects.check(name, content);
            byteCount.add(content.getSize());
            return null;
          } catch (IOException | RuntimeException e) {
            return Corruption.of(name, e);
          }
        });
  }

  /**
   * Copies the objects that {@code copiedNames} lacks, and adds their names to it. Returns those
   * that are corrupt in the source, and throws if a write fails.
   *
   * @param sourceNames the source's name of each object that has another one in {@code objects}
   */
  List<Corruption> copyObjects(
      ReachableObjects objects,
      Map<String, String> sourceNames,
      ObjectStore target,
      Set<String> copiedNames) {
    return runOnEach(
        objects.getNames().stream().filter(name -> !copiedNames.contains(name)).toList(),
        name -> {
          DataFile file = objects.findDataFile(name);
          int permitCount =
              file == null ? 0 : (int) Math.min(file.byteSize() / CHUNK_BYTES, maxChunkCount);
          chunkPermits.acquireUninterruptibly(permitCount);
          try {
            Corruption corruption =
                copyObject(objects, name, sourceNames.getOrDefault(name, name), target);
            if (corruption == null) {
              copiedNames.add(name);
            }
            return corruption;
          } finally {
            chunkPermits.release(permitCount);
          }
        });
  }

  /** Returns a thread-safe set of the table objects in {@code store}. */
  static Set<String> listTableObjects(ObjectStore store) throws IOException {
    Set<String> names = ConcurrentHashMap.newKeySet();
    store.list(ObjectNames.DATA_PREFIX).forEach(object -> names.add(object.name()));
    return names;
  }

  static WharfException createCorruptionError(String operation, List<Corruption> corruptions) {
    return WharfException.format(
        SqlState.DATA_CORRUPTED,
        "the %s is incomplete, because %d objects could not be read:\n%s",
        operation,
        corruptions.size(),
        corruptions.stream().map(Corruption::toString).collect(Collectors.joining("\n")));
  }

  private @Nullable Corruption copyObject(
      ReachableObjects objects, String name, String sourceName, ObjectStore target)
      throws IOException {
    Chunks content;
    try {
      content = loadObject(sourceName, objects.findDataFile(name));
      objects.check(name, content);
    } catch (IOException | RuntimeException e) {
      return Corruption.of(sourceName, e);
    }
    target.put(name, content.chunks().stream().map(ByteBuffer::wrap).toList());
    byteCount.add(content.getSize());
    return null;
  }

  private Chunks loadObject(String name, @Nullable DataFile file) throws IOException {
    if (file == null) {
      return new Chunks(name, List.of(source.getExisting(name)));
    }
    List<byte[]> chunks = new ArrayList<>();
    for (long offset = 0; offset < file.byteSize(); offset += CHUNK_BYTES) {
      byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, file.byteSize() - offset)];
      source.readRange(name, offset, chunk.length, chunk);
      chunks.add(chunk);
    }
    return new Chunks(name, chunks);
  }

  private static List<Corruption> runOnEach(Collection<String> names, ObjectAction action) {
    Queue<String> pendingNames = new ConcurrentLinkedQueue<>(names);
    return IntStream.range(0, CONCURRENT_OBJECT_COUNT)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(CONCURRENT_OBJECT_COUNT, _ -> runOnQueue(pendingNames, action)))
        .flatMap(List::stream)
        .sorted(Comparator.comparing(Corruption::objectName))
        .toList();
  }

  private static List<Corruption> runOnQueue(Queue<String> pendingNames, ObjectAction action) {
    List<Corruption> corruptions = new ArrayList<>();
    try {
      for (String name = pendingNames.poll(); name != null; name = pendingNames.poll()) {
        Optional.ofNullable(action.run(name)).ifPresent(corruptions::add);
      }
      return corruptions;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      pendingNames.clear(); // After a failure, this stops the other threads.
    }
  }

  /** An object in memory, which may exceed the size of an array. */
  private record Chunks(String name, List<byte[]> chunks) implements RangeReader {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getSize() {
      return chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }

    @Override
    public void read(long offset, int length, byte[] target) throws IOException {
      int copiedLength = 0;
      long start = offset;
      for (byte[] chunk : chunks) {
        if (start >= 0 && start < chunk.length) {
          int count = (int) Math.min(length - copiedLength, chunk.length - start);
          System.arraycopy(chunk, (int) start, target, copiedLength, count);
          copiedLength += count;
          start += count;
        }
        start -= chunk.length;
      }
      if (copiedLength < length) {
        throw new EOFException(
            "object \"%s\" ends before %d bytes at offset %d".formatted(name, length, offset));
      }
    }
  }
}
