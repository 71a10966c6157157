package io.wharf.table.backup;

import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.RetainedObjects;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.LogAudit;
import io.wharf.table.log.TailMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks that every object that a warehouse retains, or that a backup needs, is intact. */
public final class Verifier {
  /**
   * The result. {@code objectCount} and {@code byteCount} leave out the log's own objects.
   *
   * @param lostSequence the last lost entry of a log on which a coordinator has since started, or 0
   */
  public record Report(
      int objectCount, long byteCount, List<Corruption> corruptions, long lostSequence) {}

  private final ObjectStore store;
  private final boolean includesHistory;
  private long lostSequence;

  private Verifier(ObjectStore store, boolean includesHistory) {
    this.store = store;
    this.includesHistory = includesHistory;
  }

  /**
   * Verifies a store, which nodes may be using.
   *
   * @param store also reads adopted files
   * @param includesHistory false to skip the objects that only past versions need
   */
  public static Report verify(ObjectStore store, boolean includesHistory) throws IOException {
    StoreContent content = StoreContent.identify(store);
    if (content == StoreContent.BACKUP) {
      List<Corruption> corruptions = StoreContent.checkBackupParts(store);
      return corruptions.isEmpty()
          ? checkObjects(store, ReachableObjects.of(StoreContent.readBackupSnapshot(store)))
          : new Report(0, 0, corruptions, 0);
    }
    if (content == StoreContent.NOTHING && !store.list("log/").isEmpty()) {
      // Opening this log would create a new first entry.
      return new Report(0, 0, LogAudit.findCorruption(StoreContent.createEnvironment(store)), 0);
    }
    if (content != StoreContent.WAREHOUSE) {
      throw content.createError("the store", "a warehouse or a backup");
    }
    return new Verifier(store, includesHistory).verifyWarehouse();
  }

  private static Report checkObjects(ObjectStore store, ReachableObjects objects) {
    ObjectPass pass = new ObjectPass(store);
    List<Corruption> corruptions = pass.checkObjects(objects, _ -> true);
    return new Report(objects.getNames().size(), pass.getByteCount(), corruptions, 0);
  }

  private Report verifyWarehouse() throws IOException {
    List<Corruption> corruptions =
        new ArrayList<>(LogAudit.findCorruption(StoreContent.createEnvironment(store)));
    Report report = checkObjects(store, listObjects(corruptions));
    if (!report.corruptions().isEmpty()) {
      // A collector raises its watermark before it deletes, so what it deleted is no longer listed.
      Set<String> retainedNames = listObjects(corruptions).getNames();
      report.corruptions().stream()
          .filter(corruption -> retainedNames.contains(corruption.objectName()))
          .forEach(corruptions::add);
    }
    return new Report(
        report.objectCount(),
        report.byteCount(),
        corruptions.stream().distinct().toList(),
        lostSequence);
  }

  /** If the log cannot be replayed, adds that to {@code corruptions} and returns what it found. */
  private ReachableObjects listObjects(List<Corruption> corruptions) {
    ReachableObjects objects = new ReachableObjects();
    try {
      CommitLog log = StoreContent.openLog(store);
      lostSequence = TailMarker.readLostSequence(log);
      while (true) {
        Snapshot snapshot = log.getLatest();
        objects = ReachableObjects.of(snapshot);
        if (!includesHistory || tryVisitHistory(log, snapshot, objects)) {
          return objects;
        }
      }
    } catch (IOException | RuntimeException e) {
      corruptions.add(
          new Corruption(
              "log/",
              "replay failed, so some objects were not checked: "
                  + WharfException.from(e).getMessage()));
      return objects;
    }
  }

  /** Returns false if a collector expired the history meanwhile. */
  private static boolean tryVisitHistory(CommitLog log, Snapshot snapshot, ReachableObjects objects)
      throws IOException {
    long oldestSequence = snapshot.getWarehouseWatermark().snapshotSequence();
    try {
      RetainedObjects.visitHistory(log, snapshot, oldestSequence, snapshot.getSequence(), objects);
      return true;
    } catch (IOException | WharfException e) {
      if (log.readToTail().getWarehouseWatermark().snapshotSequence() == oldestSequence) {
        throw e;
      }
      return false;
    }
  }
}
