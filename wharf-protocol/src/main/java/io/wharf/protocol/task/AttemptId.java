package io.wharf.protocol.task;

import java.util.UUID;

/** Identifies one task attempt. {@code number} is unique within the statement. */
public record AttemptId(UUID statementId, int number) {}
