package io.wharf.coordinator.catalog;

import io.wharf.coordinator.access.LocationGuard;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.system.SystemTables;

/**
 * Where a {@link SnapshotCatalog} gets past snapshots, built-in relations, the worker count and
 * external files.
 */
public record CatalogSources(
    CommitService commits,
    SystemTables systemTables,
    Scheduler scheduler,
    LocationGuard locations) {}
