package io.wharf.table.log;

import io.wharf.table.model.Change;
import java.util.List;

/** The changes of all statements of one log entry, and the manifests that held some of them. */
public record LoggedChanges(long sequence, List<Change> changes, List<String> manifestNames) {}
