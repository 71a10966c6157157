/**
 * General SQL benchmarks. A {@link io.wharf.bench.suite.Suite} generates Parquet files with DuckDB,
 * which is also the oracle; {@link io.wharf.bench.suite.SuiteFiles} loads them into any engine.
 */
@NullMarked
package io.wharf.bench.suite;

import org.jspecify.annotations.NullMarked;
