package io.wharf.worker;

import io.wharf.exec.spill.SpillCounter;
import io.wharf.protocol.admin.NodeReport;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.RpcNode;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Objects;

/** Answers requests for a {@link NodeReport}. A node sends nothing unless it is asked. */
public final class NodeReporter implements AutoCloseable {
  private static final Duration CPU_SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final long startMillis = System.currentTimeMillis();
  private final PeriodicTask cpuSampling;
  private long lastSampleNanos = System.nanoTime();
  private volatile boolean draining;
  private volatile NodeReport.Cpu cpu = new NodeReport.Cpu(readCpuNanos(), 0);

  NodeReporter(
      NodeConfiguration configuration, RpcNode rpc, TaskService tasks, MeteredObjectStore store) {
    rpc.register(
        NodeReport.FetchNodeReport.class,
        _ ->
            new NodeReport(
                configuration.zone(),
                startMillis,
                draining,
                configuration.threadCount(),
                measureHeap(),
                cpu,
                tasks.getUsage(),
                configuration.cacheBytes(),
                configuration.queryMemoryBytes(),
                SpillCounter.getBytes(),
                store.getCalls()));
    cpuSampling = PeriodicTask.start("CPU sampling", CPU_SAMPLE_INTERVAL, this::sampleCpu);
  }

  public boolean isDraining() {
    return draining;
  }

  /** Marks the node as draining for the rest of its life. */
  public void markDraining() {
    draining = true;
  }

  @Override
  public void close() {
    cpuSampling.close();
  }

  private void sampleCpu() {
    long nowNanos = System.nanoTime();
    long cpuNanos = readCpuNanos();
    long intervalNanos = Math.max(nowNanos - lastSampleNanos, CPU_SAMPLE_INTERVAL.toNanos());
    cpu = new NodeReport.Cpu(cpuNanos, (double) (cpuNanos - cpu.totalNanos()) / intervalNanos);
    lastSampleNanos = nowNanos;
  }

  private static long readCpuNanos() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }

  private static NodeReport.Heap measureHeap() {
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    long afterCollectionBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return new NodeReport.Heap(heap.getUsed(), afterCollectionBytes, heap.getMax());
  }
}
