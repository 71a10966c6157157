package io.wharf.storage;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** A store whose range reads also accept the locations of adopted files, which it never changes. */
public final class AdoptingObjectStore extends ForwardingObjectStore {
  private final ExternalFiles externalFiles;

  public AdoptingObjectStore(ObjectStore delegate, ExternalFiles externalFiles) {
    super(delegate);
    this.externalFiles = externalFiles;
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    if (!ExternalFiles.isLocation(name)) {
      super.readRange(name, offset, length, target);
      return;
    }
    try {
      externalFiles.readRange(name, offset, length, target);
    } catch (NoSuchFileException e) {
      throw new WharfException(
          SqlState.UNDEFINED_FILE,
          "adopted file \"%s\" is missing: it must exist until the table no longer needs it"
              .formatted(name),
          e);
    }
  }
}
