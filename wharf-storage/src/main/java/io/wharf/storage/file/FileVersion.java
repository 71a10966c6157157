package io.wharf.storage.file;

/**
 * A data file as one reader sees it.
 *
 * @param firstRowId the row id of position 0 for rows that store none, or {@link #UNASSIGNED}
 * @param dataSequence the sequence for rows that store none, or {@link #UNASSIGNED}
 * @param committed whether this is the file's state in a committed snapshot. Only then does (file
 *     id, deleted cardinality) identify it, so other versions bypass every cache that is keyed by
 *     that pair.
 */
public record FileVersion(
    DataFile file, long firstRowId, long dataSequence, DeletionVector deleted, boolean committed) {
  /** The lineage of a file that is not committed yet. */
  public static final long UNASSIGNED = -1;

  /** Returns the version of a file that has been written, but is in no table yet. */
  public static FileVersion ofNewFile(DataFile file) {
    return new FileVersion(file, UNASSIGNED, UNASSIGNED, DeletionVector.EMPTY, false);
  }

  public int getLiveRowCount() {
    return file.rowCount() - deleted.cardinality();
  }
}
