package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.FileCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.Stored.CheckpointPart.Kind;
import io.wharf.table.model.DigestBuilder;
import io.wharf.tuning.FastPath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive files of a table, whose descriptors form one checkpoint part and whose deleted
 * positions form another. A group ends at a file whose id hashes low enough, so a change of one
 * file moves no other group's bounds.
 *
 * <p>Invariant: the snapshots for which a part {@link #isCurrent is current} are consecutive,
 * because a file never returns, and neither does its earlier verification or deletion vector.
 *
 * @param files in the order of their row ids
 * @param previousFileId the last file of the previous group; null in the first group
 * @param isLast whether the table's next file would join this group
 */
public record FileGroup(
    TableState table, List<FileVersion> files, @Nullable Long previousFileId, boolean isLast) {
  private static final long MEAN_BYTES = 4 << 20;

  /** Compaction removes files at random positions, and each removal rewrites a whole group. */
  private static final long MAX_MEAN_FILE_COUNT = 512;

  /** Returns the groups of all files of {@code table}. */
  public static List<FileGroup> divideTable(TableState table) {
    List<FileVersion> files = new ArrayList<>(table.getFiles());
    files.sort(Comparator.comparingLong(FileVersion::firstRowId));
    // The power of two keeps the groups through most changes of the columns.
    long fileBytes =
        Math.max(
            MEAN_BYTES / MAX_MEAN_FILE_COUNT,
            Long.highestOneBit(HeapSizes.estimateNewDescriptor(table.definition)) / 2);
    long meanBytes = Math.max(1, FastPath.CHECKPOINT_PART.scaleLimit(MEAN_BYTES));
    List<FileGroup> groups = new ArrayList<>();
    for (int start = 0, end = 1; end <= files.size(); end++) {
      DataFile file = files.get(end - 1).file();
      boolean endsGroup =
          new SplittableRandom(file.id()).nextLong(meanBytes) < fileBytes + file.getInlineBytes();
      if (endsGroup || end == files.size()) {
        Long previousFileId = start == 0 ? null : files.get(start - 1).file().id();
        groups.add(new FileGroup(table, files.subList(start, end), previousFileId, !endsGroup));
        start = end;
      }
    }
    return groups;
  }

  public boolean hasDeletedRows() {
    return files.stream().anyMatch(version -> version.deleted().cardinality() > 0);
  }

  /**
   * Returns 32 hexadecimal digits that identify the content of the part {@code kind}. They depend
   * on no column value, because a purge cannot redact a name.
   */
  public String computeDigest(Kind kind) {
    DigestBuilder digest = new DigestBuilder();
    digest.addText(previousFileId + " " + (isLast ? table.nextRowId : 0));
    for (FileVersion version : files) {
      byte[] identity =
          kind == Kind.DESCRIPTORS
              ? encodeIdentity(version.file())
              : RestoredFiles.encodePositions(table, version, Stored.Checkpoint.File.newBuilder())
                  .build()
                  .toByteArray();
      digest.addTextPart(
          ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
              .putLong(version.firstRowId())
              .putLong(version.dataSequence())
              .putInt(identity.length)
              .array());
      digest.addTextPart(identity);
    }
    return HexFormat.of().formatHex(Base64.getDecoder().decode(digest.build()));
  }

  public Stored.CheckpointPart encodePart(Kind kind) {
    TableDefinition definition = table.definition;
    Stored.CheckpointPart.Builder part =
        Stored.CheckpointPart.newBuilder().setKind(kind).setTableId(definition.id());
    if (previousFileId != null) {
      part.setPreviousFileId(previousFileId);
    }
    if (isLast) {
      part.setNextRowId(table.nextRowId);
    }
    for (FileVersion version : files) {
      Stored.Checkpoint.File.Builder file = Stored.Checkpoint.File.newBuilder();
      part.addFiles(
          kind == Kind.DESCRIPTORS
              ? RestoredFiles.encodeDescriptor(version, file)
              : RestoredFiles.encodePositions(table, version, file));
    }
    if (kind == Kind.DESCRIPTORS) {
      part.setSchemaVersion(definition.schemaVersion())
          .setStatistics(FileCodec.encodeStatistics(TableEditor.sumStatistics(definition, files)));
    }
    return part.build();
  }

  /**
   * Returns whether a checkpoint of {@code snapshot} may name {@code part}. The answer does not
   * depend on how a writer divides tables or computes digests.
   */
  public static boolean isCurrent(Stored.CheckpointPart part, Snapshot snapshot) {
    TableState table = snapshot.findTable(part.getTableId());
    return table != null
        && (!part.hasPreviousFileId() || table.findFile(part.getPreviousFileId()) != null)
        && (!part.hasNextRowId() || part.getNextRowId() == table.nextRowId)
        && part.getFilesList().stream()
            .allMatch(
                file ->
                    part.getKind() == Kind.DESCRIPTORS
                        ? isCurrent(file.getFile(), table)
                        : isCurrent(file.getDeleted(), table));
  }

  private static boolean isCurrent(Stored.DataFile stored, TableState table) {
    FileVersion live = table.findFile(stored.getId());
    return live != null
        && Arrays.equals(encodeIdentity(live.file()), encodeIdentity(FileCodec.decodeFile(stored)));
  }

  private static boolean isCurrent(Stored.Positions stored, TableState table) {
    FileVersion live = table.findFile(stored.getFileId());
    DeletionVector deleted = FileCodec.decodePositions(stored);
    return live != null
        && live.deleted().cardinality() == deleted.cardinality()
        && live.deleted().storedVectors().equals(deleted.storedVectors());
  }

  /** Returns the descriptor without what a purge redacts, none of which changes by itself. */
  private static byte[] encodeIdentity(DataFile file) {
    return FileCodec.clearColumnValues(FileCodec.encodeFile(file).toBuilder())
        .clearObjectName()
        .build()
        .toByteArray();
  }
}
