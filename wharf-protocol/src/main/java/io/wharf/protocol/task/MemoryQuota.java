package io.wharf.protocol.task;

/** The memory that all tasks of one user may reserve together on each node. */
public record MemoryQuota(String userName, long limitBytes) {}
