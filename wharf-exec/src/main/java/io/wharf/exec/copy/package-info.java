/**
 * The formats of COPY: PostgreSQL's text format, CSV and Parquet.
 *
 * <p>{@link io.wharf.exec.copy.CopyReaders} turns files or a client's stream into batches. One
 * thread at a time splits a text input into records, and many threads convert their values. {@link
 * io.wharf.exec.copy.CopyWriter} does the reverse.
 */
@NullMarked
package io.wharf.exec.copy;

import org.jspecify.annotations.NullMarked;
