package io.wharf.exec.copy;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.ParquetImportSource;
import io.wharf.schema.Field;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ParquetIdentity;
import io.wharf.vector.BatchSource;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Opens the input of COPY FROM. Batches have one column for each field, of its type. Skipped
 * records are added to {@code rejectedRows}, which may be read once the source has ended.
 */
public final class CopyReaders {
  private static final String STREAM_NAME = "STDIN";

  /** More converting threads than this would wait for the one that splits records. */
  private static final int MAX_MORSELS_PER_INPUT = 8;

  private static final long BYTES_PER_MORSEL = 4 << 20;

  private CopyReaders() {}

  /**
   * Returns the rows of {@code readers}.
   *
   * @param isInferred whether a value that its field's type would change is an error
   * @param keepsOrder whether the morsels must be consecutive parts of the files
   */
  public static BatchSource openFiles(
      String pattern,
      List<RangeReader> readers,
      List<Field> fields,
      boolean isInferred,
      boolean keepsOrder,
      CopyOptions options,
      List<RejectedRow> rejectedRows,
      TaskContext context) {

    if (options.format() == CopyOptions.Format.PARQUET) {
      return new ParquetImportSource(
          readers,
          location -> ExternalFiles.getMatchedPart(pattern, location),
          fields,
          isInferred,
          context);
    }
    List<RecordInput> morselInputs = new ArrayList<>();
    for (RangeReader file : readers) {
      RecordInput input =
          new RecordInput(
              file.getName(), InputStreams.open(file), fields, options, context.getMemoryPool());
      morselInputs.addAll(
          Collections.nCopies(
              Math.clamp(
                  file.getSize() / BYTES_PER_MORSEL, 1, keepsOrder ? 1 : MAX_MORSELS_PER_INPUT),
              input));
    }
    return new RecordSource(morselInputs, fields, isInferred, options, rejectedRows, context);
  }

  /**
   * The source reads {@code input} to its end, from one thread at a time, and does not close it.
   */
  public static BatchSource openStream(
      InputStream input,
      List<Field> fields,
      CopyOptions options,
      List<RejectedRow> rejectedRows,
      Consumer<ParquetIdentity> parquetListener,
      TaskContext context) {
    if (options.format() == CopyOptions.Format.PARQUET) {
      RangeReader content =
          MorselScheduler.callBlocking(
              () -> ParquetStreams.bufferStream(STREAM_NAME, input, context));
      parquetListener.accept(ParquetIdentity.read(content));
      return new ParquetImportSource(List.of(content), _ -> "", fields, false, context);
    }
    return new RecordSource(
        Collections.nCopies(
            MAX_MORSELS_PER_INPUT,
            new RecordInput(STREAM_NAME, input, fields, options, context.getMemoryPool())),
        fields,
        false,
        options,
        rejectedRows,
        context);
  }
}
