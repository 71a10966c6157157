package io.wharf.coordinator.transaction;

/** What a statement that writes reports to its client, and to the log. */
public record WriteResult(String commandTag, long rowCount) {}
