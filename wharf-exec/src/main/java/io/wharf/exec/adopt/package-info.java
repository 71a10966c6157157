/**
 * Turns other writers' Parquet files into data files without copying them. {@link
 * io.wharf.exec.adopt.FileAdopter} reads footers; only Iceberg's equality deletes make it read
 * rows.
 */
@NullMarked
package io.wharf.exec.adopt;

import org.jspecify.annotations.NullMarked;
