package io.wharf.table;

import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import io.wharf.storage.ObjectNames;
import java.util.function.Consumer;

/** Enumerates the objects that files and changes depend on. */
public final class ObjectReferences {
  private ObjectReferences() {}

  public static void visitTable(TableState table, Consumer<String> visitor) {
    for (FileVersion file : table.getFiles()) {
      visitFile(file.file(), visitor);
      visitPositions(file.deleted(), visitor);
    }
  }

  /** Visits the objects that {@code change} introduces. */
  public static void visitChange(Change change, Consumer<String> visitor) {
    switch (change) {
      case Change.WriteRows write -> {
        write.addedFiles().forEach(file -> visitFile(file, visitor));
        write.markers().values().forEach(markers -> visitPositions(markers, visitor));
      }
      case Change.Rewrite rewrite -> {
        rewrite.outputs().forEach(file -> visitFile(file, visitor));
        rewrite.carriedMarkers().values().forEach(markers -> visitPositions(markers, visitor));
        visitor.accept(rewrite.positionMapName());
      }
      case Change.Fold fold -> visitor.accept(fold.vector().objectName());
      case Change.Reserve(Reservation reservation) ->
          reservation.reads().forEach(read -> visitRead(read, visitor));
      default -> {}
    }
  }

  public static void visitRead(ScanRead read, Consumer<String> visitor) {
    read.objectNames().forEach(visitor);
    read.unchangedPositions().values().forEach(positions -> visitPositions(positions, visitor));
  }

  private static void visitFile(DataFile file, Consumer<String> visitor) {
    visitor.accept(file.objectName());
    visitor.accept(ObjectNames.getIndexName(file.objectName()));
  }

  private static void visitPositions(DeletedSet positions, Consumer<String> visitor) {
    positions.storedVectors().forEach(vector -> visitor.accept(vector.objectName()));
  }
}
