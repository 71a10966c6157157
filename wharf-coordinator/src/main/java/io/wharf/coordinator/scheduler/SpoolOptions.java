package io.wharf.coordinator.scheduler;

import io.wharf.exec.spill.SpillFile;
import java.util.function.Supplier;

/**
 * How a {@link SpoolingCursor} keeps rows on the coordinator's disk.
 *
 * @param limitBytes the most that is spooled of one task; 0 to stream all rows as they arrive
 * @param partBytes the output that a part of a divided scan should have
 */
public record SpoolOptions(long limitBytes, long partBytes, Supplier<SpillFile> files) {}
