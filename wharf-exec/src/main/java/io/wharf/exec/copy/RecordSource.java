package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.schema.Field;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rows of text or CSV inputs. A morsel takes chunks from its input until that ends, so an input
 * that has several morsels is split by one thread at a time and converted by all of them.
 */
final class RecordSource implements BatchSource {
  private final List<RecordInput> morselInputs;
  private final List<Field> fields;
  private final boolean isInferred;
  private final CopyOptions options;
  private final List<RejectedRow> rejectedRows;
  private final Set<String> warningMessages = new HashSet<>();
  private final TaskContext context;

  RecordSource(
      List<RecordInput> morselInputs,
      List<Field> fields,
      boolean isInferred,
      CopyOptions options,
      List<RejectedRow> rejectedRows,
      TaskContext context) {
    if (options.escape() != options.quote()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY FROM does not support an ESCAPE that differs from QUOTE");
    }
    if (!options.forceQuote().isEmpty()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY FORCE_QUOTE cannot be used with COPY FROM");
    }
    this.morselInputs = morselInputs;
    this.fields = fields;
    this.isInferred = isInferred;
    this.options = options;
    this.rejectedRows = rejectedRows;
    this.context = context;
  }

  private synchronized void rejectRow(RejectedRow row) {
    if (!row.isInvalid() && !warningMessages.add(row.message())) {
      return;
    }
    rejectedRows.add(row);
    RejectedRow.requireWithinLimit(rejectedRows, options.rejectLimit());
  }

  @Override
  public int getMorselCount() {
    return morselInputs.size();
  }

  @Override
  public Reader openReader() {
    RecordChunk chunk = new RecordChunk();
    RecordConverter converter =
        new RecordConverter(
            fields, isInferred, options, context.getEvaluationContext(), this::rejectRow);
    return (morselIndex, sink) -> {
      // Whichever way a morsel ends, its input has no more records to give.
      try (RecordInput input = morselInputs.get(morselIndex)) {
        while (true) {
          context.checkCanceled();
          Optional<RecordLayout> layout =
              MorselScheduler.callBlocking(() -> Optional.ofNullable(input.readChunk(chunk)));
          if (layout.isEmpty()) {
            return true;
          }
          Batch batch = converter.convertChunk(input.getName(), chunk, layout.get());
          if (batch.rowCount() > 0 && !sink.accept(batch)) {
            return false;
          }
        }
      }
    };
  }
}
