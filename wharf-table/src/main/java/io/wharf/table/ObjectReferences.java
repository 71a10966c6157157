package io.wharf.table;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enumerates the objects that files and changes depend on. */
public final class ObjectReferences {
  /** Receives the name of each object, or else what the log records about it. */
  public interface Visitor extends Consumer<String> {
    default void acceptFile(DataFile file) {
      if (file.inlineContent() == null) {
        accept(file.objectName());
      }
      if (!file.indexedFieldIds().isEmpty()) {
        accept(ObjectNames.getIndexName(file.objectName()));
      }
    }

    default void acceptIndex(SpanningIndex index) {
      index.parts().forEach(part -> accept(part.objectName()));
    }

    default void acceptVector(DeletionVectorReference vector) {
      accept(vector.objectName());
    }
  }

  private ObjectReferences() {}

  public static void visitTable(TableState table, Visitor visitor) {
    for (FileVersion file : table.getFiles()) {
      visitor.acceptFile(file.file());
      visitPositions(file.deleted(), visitor);
    }
    table.getSpanningIndexes().forEach(index -> visitIndex(index, visitor));
  }

  /** Visits the objects that {@code change} introduces. */
  public static void visitChange(Change change, Visitor visitor) {
    switch (change) {
      case Change.WriteRows write -> {
        write.addedFiles().forEach(visitor::acceptFile);
        write
            .positionDeletes()
            .values()
            .forEach(positionDeletes -> visitPositions(positionDeletes, visitor));
      }
      case Change.Rewrite rewrite -> {
        rewrite.outputs().forEach(visitor::acceptFile);
        rewrite
            .carriedDeletes()
            .values()
            .forEach(positionDeletes -> visitPositions(positionDeletes, visitor));
        visitor.accept(rewrite.positionMapName());
      }
      case Change.ArchiveKeys archive -> archive.added().listPartNames().forEach(visitor);
      case Change.Fold fold -> visitor.acceptVector(fold.vector());
      case Change.ReplaceIndexes replace -> visitIndex(replace.added(), visitor);
      case Change.Reserve(Reservation reservation) ->
          reservation.reads().forEach(read -> visitRead(read, visitor));
      case Change.CreateSchema _,
          Change.DropSchema _,
          Change.CreateTable _,
          Change.AlterTable _,
          Change.DropTable _,
          Change.CreateView _,
          Change.ReplaceView _,
          Change.PutRole _,
          Change.DropRole _,
          Change.SetOwner _,
          Change.SetComment _,
          Change.SetRowSecurity _,
          Change.Grant _,
          Change.DropView _,
          Change.Truncate _,
          Change.RecordVerification _,
          Change.Release _,
          Change.RaiseWatermark _,
          Change.ResetClock _,
          Change.ReassignEraseKey _,
          Change.Erase _,
          Change.SetErasureGuard _,
          Change.AdvancePurge _,
          Change.LedgerChange _,
          Change.CopyRows _,
          Change.AddResidualCopies _,
          Change.RemoveResidualCopies _,
          Change.SetCoordinators _ -> {}
    }
  }

  public static void visitRead(ScanRead read, Visitor visitor) {
    read.objectNames().forEach(visitor);
    read.unchangedPositions().values().forEach(positions -> visitPositions(positions, visitor));
  }

  private static void visitIndex(@Nullable SpanningIndex index, Visitor visitor) {
    if (index != null) {
      visitor.acceptIndex(index);
    }
  }

  private static void visitPositions(DeletionVector positions, Visitor visitor) {
    positions.storedVectors().forEach(visitor::acceptVector);
  }
}
