package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import io.wharf.schema.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks a node for the rows of some files whose {@code key} is in one bucket. The reply has the
 * first of {@code parts}, and at least one if there is any.
 *
 * @param attemptNumber with {@code scanId}, the running attempt whose {@link FileList} names the
 *     files
 * @param isLoad whether all workers ask for their buckets of these files, and no query waits
 */
public record FetchSlices(
    StatementContext statement,
    int attemptNumber,
    int scanId,
    Field key,
    int bucketCount,
    int bucket,
    boolean isLoad,
    List<FetchSlices.Part> parts)
    implements Request<List<FetchSlices.Content>> {
  /**
   * What the attempt lacks of one file.
   *
   * @param index the file's index in the attempt's list
   * @param fields if it {@code needsRows}, the columns that it needs besides their positions
   */
  public record Part(
      int index,
      long fileId,
      long versionTag,
      boolean needsRows,
      List<Field> fields,
      boolean needsDeletedPositions) {}

  /**
   * The pages of one part, in the order of their positions, or none if it does not need them.
   *
   * @param rowPages all rows, deleted or not, with the {@link #listPageFields} of the part's fields
   * @param deletedPages the deleted rows, with the {@link #listPageFields} of no field
   */
  public record Content(List<byte[]> rowPages, List<byte[]> deletedPages) {}

  /** Returns the columns of pages that have {@code fields}. */
  public List<Field> listPageFields(List<Field> fields) {
    return Stream.concat(Stream.of(Field.POSITION, key), fields.stream()).distinct().toList();
  }

  public FetchSlices withParts(List<Part> newParts) {
    return new FetchSlices(
        statement, attemptNumber, scanId, key, bucketCount, bucket, isLoad, newParts);
  }

  @Override
  public boolean isBulk() {
    return isLoad;
  }
}
