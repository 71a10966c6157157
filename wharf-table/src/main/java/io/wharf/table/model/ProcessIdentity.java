package io.wharf.table.model;

/**
 * What a coordinator logs about its process, so that a successor can prove that it has exited. An
 * empty string means that the value is unknown, and matches nothing.
 *
 * @param lockFileId identifies the file that the process keeps locked until it exits
 * @param pidNamespace identifies the host, kernel boot and PID namespace of {@code pid}
 * @param startTime distinguishes the process from a later one with its {@code pid}
 */
public record ProcessIdentity(String lockFileId, String pidNamespace, long pid, String startTime) {}
