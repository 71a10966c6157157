package io.wharf.table.log;

import com.google.protobuf.Parser;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the objects under {@code gc/}, which can all be rebuilt from the log. */
public final class MaintenanceObjects {
  private MaintenanceObjects() {}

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
