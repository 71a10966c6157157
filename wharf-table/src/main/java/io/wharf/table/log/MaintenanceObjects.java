package io.wharf.table.log;

import com.google.protobuf.Parser;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.RedactionProgress;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and checks the objects under {@code gc/}, which can all be rebuilt from the log. */
public final class MaintenanceObjects {
  private MaintenanceObjects() {}

  /**
   * Deletes the objects that describe entries which the store has lost. A node calls this before
   * its first commit, because they would pass for descriptions of the new entries in those slots.
   */
  public static void deleteBeyondTail(CommitLog log) throws IOException {
    ObjectStore store = log.getEnvironment().store();
    Map<String, Long> lastSequences = listLastSequences(store);
    // The log is read last, so the objects of a concurrent committer stay.
    long tailSequence =
        log.readUpTo(lastSequences.values().stream().reduce(0L, Math::max)).getSequence();
    for (Map.Entry<String, Long> object : lastSequences.entrySet()) {
      if (object.getValue() > tailSequence) {
        store.delete(object.getKey());
      }
    }
  }

  /** Returns the last entry that each summary, and the redaction's progress, describes. */
  private static Map<String, Long> listLastSequences(ObjectStore store) throws IOException {
    Map<String, Long> sequences = new HashMap<>(LogSummaries.listLastSequences(store));
    RedactionProgress progress = LogRedactor.readProgress(store);
    if (progress != null) {
      sequences.put(
          LogRedactor.PROGRESS_NAME,
          Stream.of(progress.getCompletedHorizonsMap(), progress.getRunningHorizonsMap())
              .flatMap(horizons -> horizons.values().stream())
              .reduce(0L, Math::max));
    }
    return sequences;
  }

  /** Returns null if the object is absent or damaged, so that the caller writes it again. */
  public static <T> @Nullable T findIntact(
      ObjectStore store, String name, Envelope envelope, Parser<T> parser) throws IOException {
    byte[] bytes = store.get(name);
    try {
      return bytes == null ? null : envelope.unwrap(name, bytes, parser);
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return null;
    }
  }
}
