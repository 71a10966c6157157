package io.wharf.table.gc;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.KeyRun;
import io.wharf.table.model.Reservation;
import java.io.IOException;

/** The objects that a collector keeps, and that verification therefore expects. */
public final class RetainedObjects {
  private RetainedObjects() {}

  /**
   * Visits the objects of the tables, idempotency keys and live reservations of {@code snapshot}.
   */
  public static void visitCurrent(Snapshot snapshot, ObjectReferences.Visitor visitor) {
    snapshot.getTables().forEach(table -> ObjectReferences.visitTable(table, visitor));
    snapshot.getIdempotencyKeys().listObjectNames().forEach(visitor);
    for (Reservation reservation : snapshot.getReservations()) {
      reservation.reads().forEach(read -> ObjectReferences.visitRead(read, visitor));
    }
  }

  /**
   * Visits what each table's oldest retained snapshot holds, and what any later entry names outside
   * reservations, whose objects matter only while they are live.
   *
   * @param watermarked the snapshot whose watermarks apply
   * @param startSequence at most the {@link #getHorizon horizon} of every object of interest
   */
  public static void visitHistory(
      CommitLog log,
      Snapshot watermarked,
      long startSequence,
      long tailSequence,
      ObjectReferences.Visitor visitor)
      throws IOException {
    Snapshot start = log.loadSnapshot(startSequence);
    visitTablesAtWatermark(start, watermarked, visitor);
    log.getLogStore()
        .replay(
            start,
            tailSequence,
            entry -> {
              long sequence = entry.snapshot().getSequence();
              entry.manifestNames().forEach(new EntryFilter(watermarked, sequence, 0, visitor));
              for (CommitRecord commit : entry.commits()) {
                for (Change change : commit.changes()) {
                  if (change instanceof Change.Reserve) {
                    continue;
                  }
                  long tableId = change instanceof Change.TableChange table ? table.tableId() : 0;
                  ObjectReferences.visitChange(
                      change, new EntryFilter(watermarked, sequence, tableId, visitor));
                }
              }
              visitTablesAtWatermark(entry.snapshot(), watermarked, visitor);
            });
  }

  /** Returns the last sequence whose entry no longer keeps the object. */
  static long getHorizon(Snapshot watermarked, ObjectNames.ParsedName name) {
    // Replay of any table's history needs every manifest.
    return (name.kind() == ObjectNames.Kind.MANIFEST
            ? watermarked.getWarehouseWatermark()
            : watermarked.getWatermark(name.tableId()))
        .snapshotSequence();
  }

  static void visitTablesAtWatermark(
      Snapshot snapshot, Snapshot watermarked, ObjectReferences.Visitor visitor) {
    if (watermarked.getWatermark(KeyRun.TABLE_ID).snapshotSequence() == snapshot.getSequence()) {
      snapshot.getIdempotencyKeys().listObjectNames().forEach(visitor);
    }
    for (TableState table : snapshot.getTables()) {
      if (watermarked.getWatermark(table.getDefinition().id()).snapshotSequence()
          == snapshot.getSequence()) {
        ObjectReferences.visitTable(table, visitor);
      }
    }
  }

  /**
   * Passes on the objects that the entry at {@code sequence} keeps.
   *
   * @param tableId the table of adopted files, whose names have none
   */
  private record EntryFilter(
      Snapshot watermarked, long sequence, long tableId, ObjectReferences.Visitor target)
      implements ObjectReferences.Visitor {
    @Override
    public void accept(String objectName) {
      if (isKept(objectName)) {
        target.accept(objectName);
      }
    }

    @Override
    public void acceptFile(DataFile file) {
      if (isKept(file.objectName())) {
        target.acceptFile(file);
      }
    }

    @Override
    public void acceptIndex(SpanningIndex index) {
      if (index.parts().stream().anyMatch(part -> isKept(part.objectName()))) {
        target.acceptIndex(index);
      }
    }

    @Override
    public void acceptVector(DeletionVectorReference vector) {
      if (isKept(vector.objectName())) {
        target.acceptVector(vector);
      }
    }

    private boolean isKept(String objectName) {
      ObjectNames.ParsedName name = ObjectNames.parse(objectName);
      return sequence
          > (name == null
              ? watermarked.getWatermark(tableId).snapshotSequence()
              : getHorizon(watermarked, name));
    }
  }
}
