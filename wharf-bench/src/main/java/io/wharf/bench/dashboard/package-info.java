/**
 * Dashboard workloads that are defined by SQL files. A {@link
 * io.wharf.bench.dashboard.DashboardWorkload} generates tables, a {@link
 * io.wharf.bench.dashboard.ScheduleGenerator} draws its statements, a {@link
 * io.wharf.bench.dashboard.DashboardRun} sends them, and a {@link
 * io.wharf.bench.dashboard.ReplayChecker} checks the results in DuckDB.
 */
@NullMarked
package io.wharf.bench.dashboard;

import org.jspecify.annotations.NullMarked;
