package io.wharf.table.gc;

import io.wharf.schema.TableProperty;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore.ObjectInfo;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.GcWatermark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The publication leases in the store at one time.
 *
 * <p>Invariant: a publisher writes a lease and then reads the watermark, and a collector raises the
 * watermark and then lists the leases, so at least one of them sees the other.
 */
record Publications(List<PublicationLease> liveLeases, List<ObjectInfo> expiredLeases) {
  /** A longer lease is from an earlier release, or from a clock that was far ahead. */
  private static final long MAX_LEASE_MILLIS =
      TimeUnit.SECONDS.toMillis(4L * TableProperty.MAX_PUBLICATION_RETENTION_SECONDS);

  /**
   * Lists the leases of {@code scopes}: table ids, or one empty element for all tables. A purge
   * ends the leases that its watermark in {@code snapshot} has passed.
   */
  static Publications list(CommitLog log, List<OptionalLong> scopes, Snapshot snapshot)
      throws IOException {
    Publications publications = new Publications(new ArrayList<>(), new ArrayList<>());
    LeaseTime now = LeaseTime.read(log);
    for (ObjectInfo object :
        new PrefixLister(log.getEnvironment(), snapshot)
            .listObjects(
                PublicationLease.LEASE_PREFIX,
                PrefixLister.formatPrefixes(PublicationLease.LEASE_PREFIX, scopes, "_"))) {
      PublicationLease lease = PublicationLease.parse(object.name());
      if (lease != null && !hasExpired(lease.expiry(), now) && !isRevoked(lease, snapshot)) {
        publications.liveLeases.add(lease);
      } else if (lease != null) {
        publications.expiredLeases.add(object);
      }
    }
    return publications;
  }

  private static boolean hasExpired(LeaseTime expiry, LeaseTime now) {
    return now.hasReached(
        expiry.wallMillis() - now.wallMillis() > MAX_LEASE_MILLIS
            ? new LeaseTime(0, expiry.runningMillis())
            : expiry);
  }

  private static boolean isRevoked(PublicationLease lease, Snapshot snapshot) {
    long watermark = snapshot.getWatermark(lease.tableId()).snapshotSequence();
    boolean isExpiredEarly =
        snapshot.isExpiredTable(lease.tableId())
            && watermark > snapshot.getWarehouseWatermark().snapshotSequence();
    return lease.sequence() < watermark
        && (isExpiredEarly
            || snapshot.getErasures(lease.tableId()).stream()
                .anyMatch(batch -> batch.isRemovable(watermark)));
  }

  GcWatermark limitWatermark(GcWatermark watermark) {
    return new GcWatermark(
        watermark.statementSequence(),
        liveLeases.stream()
            .mapToLong(PublicationLease::sequence)
            .reduce(watermark.snapshotSequence(), Math::min));
  }

  /**
   * Adds the series without a live lease to {@code garbage}, and removes the objects of each table
   * whose lease was written too late to limit the watermark.
   *
   * @param scopes table ids, or one empty element for all tables
   */
  static void adjustGarbage(
      CommitLog log, List<OptionalLong> scopes, Snapshot watermarked, List<ObjectInfo> garbage)
      throws IOException {
    // A series gets its lease before its first object, so the objects are listed first.
    List<ObjectInfo> published =
        new PrefixLister(log.getEnvironment(), watermarked)
            .listObjects(
                PublicationLease.TABLE_PREFIX,
                PrefixLister.formatPrefixes(PublicationLease.TABLE_PREFIX, scopes, "/"));
    list(log, scopes, watermarked).applyLeases(published, watermarked, garbage);
  }

  private void applyLeases(
      List<ObjectInfo> published, Snapshot watermarked, List<ObjectInfo> garbage) {
    Set<String> liveSeries = new HashSet<>();
    for (PublicationLease lease : liveLeases) {
      liveSeries.add(PublicationLease.getSeriesPrefix(lease.tableId(), lease.seriesId()));
      if (lease.sequence() < watermarked.getWatermark(lease.tableId()).snapshotSequence()) {
        garbage.removeIf(
            object -> object.name().startsWith(ObjectNames.getTablePrefix(lease.tableId())));
      }
    }
    for (ObjectInfo object : published) {
      String seriesPrefix = PublicationLease.findSeriesPrefix(object.name());
      if (seriesPrefix != null && !liveSeries.contains(seriesPrefix)) {
        garbage.add(object);
      }
    }
    garbage.addAll(expiredLeases);
  }
}
