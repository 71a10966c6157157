package io.wharf.server.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.PeriodicTask;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Objects;

/**
 * Keeps queries from allocating memory that the process has never touched, which costs up to 1 ms
 * for each MiB on a virtual machine. It populates the heap in the background, far ahead of the live
 * data, and sets the soft heap limit so that ZGC reuses the populated part. Left alone, ZGC fills
 * the whole heap before it collects. See journal/jvm.md.
 */
final class HeapSizer {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int MIN_POPULATED_PERCENT = 40;

  /** A large MERGE can multiply the live data within a second. */
  private static final int POPULATED_BYTES_PER_LIVE_BYTE = 8;

  /** A collection that starts at the soft limit finishes within the committed memory. */
  private static final int SOFT_LIMIT_PERCENT = 85;

  private static final long MIN_HEADROOM_BYTES = 512L << 20;

  /** What a node keeps resident outside its heap: code, metadata, stacks and network buffers. */
  private static final long NATIVE_MEMORY_BYTES = 448L << 20;

  private HeapSizer() {}

  /** Refuses a default heap with which the kernel would kill the process. -Xmx is not checked. */
  static void verifyDefaultHeap() {
    if (ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("MaxHeapSize")
            .getOrigin()
        == VMOption.Origin.ERGONOMIC) {
      requireNativeMemory(
          Runtime.getRuntime().maxMemory(),
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }
  }

  static void requireNativeMemory(long heapBytes, long totalBytes) {
    if (totalBytes - heapBytes < NATIVE_MEMORY_BYTES) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "a heap of %d MiB and %d MiB outside it do not fit in %d MiB of memory: add memory, or set a smaller -Xmx in WHARF_JAVA_OPTIONS",
          heapBytes >> 20,
          NATIVE_MEMORY_BYTES >> 20,
          totalBytes >> 20);
    }
  }

  /** Runs in the background until the process exits. Does nothing without ZGC on Linux. */
  static void start() throws IOException {
    HeapFile.find()
        .ifPresent(
            file -> {
              PeriodicTask _ =
                  PeriodicTask.start("heap population", INTERVAL, () -> populateHeap(file));
              PeriodicTask _ =
                  PeriodicTask.start("soft heap limit", INTERVAL, () -> setSoftLimit(file));
            });
  }

  private static void populateHeap(HeapFile file) {
    Runtime runtime = Runtime.getRuntime();
    long minBytes =
        Math.max(runtime.maxMemory() / 100 * MIN_POPULATED_PERCENT, runtime.totalMemory());
    file.populatePrefix(Math.max(minBytes, POPULATED_BYTES_PER_LIVE_BYTE * measureLiveBytes()));
  }

  private static void setSoftLimit(HeapFile file) {
    Runtime runtime = Runtime.getRuntime();
    long liveBytes = measureLiveBytes();
    long limitBytes =
        Math.max(
            Math.max(file.getPopulatedBytes(), runtime.totalMemory()) / 100 * SOFT_LIMIT_PERCENT,
            liveBytes + Math.max(MIN_HEADROOM_BYTES, liveBytes / 2));
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(
            "SoftMaxHeapSize",
            Long.toString(Math.min(limitBytes, runtime.maxMemory() / 100 * SOFT_LIMIT_PERCENT)));
  }

  /** Returns what the last collection of each generation left. */
  private static long measureLiveBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }
}
