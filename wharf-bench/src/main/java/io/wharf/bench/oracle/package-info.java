/**
 * Checks a recorded History of reads and writes against a model of the table, independently of any
 * engine or driver.
 */
@NullMarked
package io.wharf.bench.oracle;

import org.jspecify.annotations.NullMarked;
