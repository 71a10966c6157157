/**
 * The partial-result cache: the aggregate states of single files, kept across queries and deletes.
 *
 * <p>It applies to a PARTIAL aggregation over one scan, through filters, projections and probes of
 * cached join tables. {@link io.wharf.exec.result.CachedAggregation} finds each file's entry by the
 * pipeline without the conjuncts that the file's statistics prove, so queries that differ only in
 * their range of partitions share entries. An entry of an earlier version of the file is updated
 * from the newly deleted rows. See journal/result-cache.md.
 */
@NullMarked
package io.wharf.exec.result;

import org.jspecify.annotations.NullMarked;
