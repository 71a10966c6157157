package io.wharf.table.log;

import com.google.protobuf.Parser;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.RedactionProgress;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and checks the objects under {@code gc/}, which can all be rebuilt from the log. */
public final class MaintenanceObjects {
  private MaintenanceObjects() {}

  /** Lists objects that a layer above the log derives from it. */
  public interface DerivedObjects {
    /** Returns by name the last entry that each object describes. */
    Map<String, Long> listLastSequences(ObjectStore store) throws IOException;
  }

  /**
   * Deletes the derived objects of entries that the store has lost. A node calls this before its
   * first commit, because they would pass for those of the new entries in those slots.
   */
  public static void deleteBeyondTail(CommitLog log, DerivedObjects derived) throws IOException {
    ObjectStore store = log.getEnvironment().store();
    Map<String, Long> lastSequences = listLastSequences(store);
    lastSequences.putAll(derived.listLastSequences(store));
    deleteLaterObjects(log, lastSequences);
    TailMarker.recordLoss(log);
  }

  /**
   * Deletes those of the listed {@code objects} whose statements started at a lost entry. Only a
   * purge may call this: a start does not show that the entries will not be put back.
   */
  public static void deleteLostWrites(CommitLog log, Collection<ObjectStore.ObjectInfo> objects)
      throws IOException {
    long knownSequence = log.getLatest().getSequence();
    Map<String, Long> startSequences = new HashMap<>();
    for (ObjectStore.ObjectInfo object : objects) {
      ObjectNames.ParsedName name = ObjectNames.parse(object.name());
      if (name != null && name.startSequence() > knownSequence) {
        startSequences.put(object.name(), name.startSequence());
      }
    }
    deleteLaterObjects(log, startSequences);
  }

  /** Deletes the objects whose sequence the log has not reached. */
  private static void deleteLaterObjects(CommitLog log, Map<String, Long> sequencesByName)
      throws IOException {
    // The log is read after the listing, so the objects of a concurrent committer stay.
    long tailSequence =
        log.readUpTo(sequencesByName.values().stream().reduce(0L, Math::max)).getSequence();
    List<String> names =
        sequencesByName.entrySet().stream()
            .filter(object -> object.getValue() > tailSequence)
            .map(Map.Entry::getKey)
            .toList();
    log.getEnvironment().runInParallel(names, log.getEnvironment().store()::delete);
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
