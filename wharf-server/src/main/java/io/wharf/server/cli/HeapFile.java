package io.wharf.server.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared-memory file that backs ZGC's heap on Linux. ZGC commits it from offset 0 upward, so
 * pages that are populated here are the next that the heap uses. No method changes the file's
 * content. Thread-safe.
 *
 * <p>By default Linux gives shared memory no huge pages, but since 6.1 a process can request them
 * with {@code MADV_COLLAPSE}. See madvise(2) and journal/jvm.md.
 */
final class HeapFile {
  private static final Logger LOG = LoggerFactory.getLogger(HeapFile.class);
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** Each collapse waits for every CPU once, so it covers many huge pages. */
  private static final long CHUNK_BYTES = 32 * HUGE_PAGE_BYTES;

  private static final int THREAD_COUNT =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
  private static final int PROT_READ_WRITE = 0x1 | 0x2;
  private static final int MAP_SHARED = 0x01;
  private static final int MAP_FIXED = 0x10;
  private static final long MAP_FAILED = -1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;
  private static final MethodHandle MMAP =
      linkFunction(
          "mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  /** The address of a second mapping of the file, which lasts until the process exits. */
  private final long baseAddress;

  private final long sizeBytes;
  private volatile long populatedBytes;

  private HeapFile(int descriptor, long sizeBytes) throws IOException {
    // Huge pages need an aligned address, which FileChannel.map does not give.
    long reservedAddress = mapFile(descriptor, 0, sizeBytes + HUGE_PAGE_BYTES, MAP_SHARED);
    long alignedAddress = Math.ceilDiv(reservedAddress, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    this.baseAddress = mapFile(descriptor, alignedAddress, sizeBytes, MAP_SHARED | MAP_FIXED);
    this.sizeBytes = sizeBytes;
  }

  /** Returns nothing with another collector or operating system. */
  static Optional<HeapFile> find() throws IOException {
    if (Files.isDirectory(DESCRIPTOR_DIRECTORY)) {
      try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY)) {
        for (Path link : links) {
          if (isHeapDescriptor(link)) {
            return Optional.of(
                new HeapFile(Integer.parseInt(link.getFileName().toString()), Files.size(link)));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isHeapDescriptor(Path link) throws IOException {
    try {
      return Files.readSymbolicLink(link).toString().equals("/memfd:java_heap (deleted)");
    } catch (NoSuchFileException _) {
      return false; // Another thread has closed the descriptor.
    }
  }

  long getPopulatedBytes() {
    return populatedBytes;
  }

  /**
   * Makes at least the first {@code targetBytes} of the file resident, or all of it if it is
   * shorter.
   */
  synchronized void populatePrefix(long targetBytes) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("heap-populator").factory())) {
      long offset = populatedBytes;
      while (offset < Math.min(targetBytes, sizeBytes)) {
        List<CompletableFuture<?>> chunks = new ArrayList<>();
        while (offset < Math.min(targetBytes, sizeBytes) && chunks.size() < THREAD_COUNT) {
          long address = baseAddress + offset;
          long lengthBytes = Math.min(CHUNK_BYTES, sizeBytes - offset);
          chunks.add(
              CompletableFuture.runAsync(() -> populateChunk(address, lengthBytes), executor));
          offset += lengthBytes;
        }
        chunks.forEach(CompletableFuture::join);
        populatedBytes = offset;
      }
    }
  }

  private static void populateChunk(long address, long lengthBytes) {
    // The kernel collapses only ranges that have a page, and only while it has free huge pages.
    for (long offset = 0; offset < lengthBytes; offset += HUGE_PAGE_BYTES) {
      adviseRange(address + offset, 1, MADV_POPULATE_WRITE);
    }
    adviseRange(address, lengthBytes, MADV_COLLAPSE);
    adviseRange(address, lengthBytes, MADV_POPULATE_WRITE);
    // The pages stay in the file. Mapped twice, they would count twice in the resident size.
    adviseRange(address, lengthBytes, MADV_DONTNEED);
  }

  /** A failure only leaves the range to ordinary page faults. */
  private static void adviseRange(long address, long lengthBytes, int advice) {
    if (!invokeFunction(MADVISE, address, lengthBytes, advice).equals(0)) {
      LOG.debug("madvise with advice {} failed for {} bytes of the heap", advice, lengthBytes);
    }
  }

  private static long mapFile(int descriptor, long address, long lengthBytes, int flags)
      throws IOException {
    long result =
        (long) invokeFunction(MMAP, address, lengthBytes, PROT_READ_WRITE, flags, descriptor, 0L);
    if (result == MAP_FAILED) {
      throw new IOException("mmap failed for " + lengthBytes + " bytes of the heap's file");
    }
    return result;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  private static Object invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call " + function + " failed", e);
    }
  }
}
