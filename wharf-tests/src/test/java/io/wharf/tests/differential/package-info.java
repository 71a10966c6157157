/**
 * Compares Wharf's answers with those of independent oracles, through JDBC: a PostgreSQL server for
 * seeded random statements, and the recorded results of SQLite's sqllogictest corpus. {@link
 * io.wharf.tests.differential.DifferentialTest} is the entry point.
 */
@NullMarked
package io.wharf.tests.differential;

import org.jspecify.annotations.NullMarked;
