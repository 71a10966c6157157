package io.wharf.storage;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles.ExternalFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file that its producer may replace. Thread-safe.
 *
 * <p>Invariant: all bytes come from one version, which has the listed size. The first read selects
 * it, because a local file's inode and time need not be equal on the node that listed it. So a
 * statement must take all rows of a file from one reader, and never mix two attempts of a task,
 * unless its readers require the listed version.
 */
final class SingleVersionReader implements RangeReader {
  /**
   * Identifies the content that a read returned.
   *
   * @param size that of the whole file; null if the server did not state it
   */
  record Version(String tag, @Nullable Long size) {}

  private final ExternalFiles externalFiles;
  private final ExternalFile file;
  private final AtomicReference<@Nullable Version> firstVersion = new AtomicReference<>();

  /** Null unless the file must be reached from this directory without a symbolic link. */
  private final @Nullable String root;

  /** Null unless the listing selects the version. */
  private final @Nullable String requiredTag;

  SingleVersionReader(
      ExternalFiles externalFiles,
      ExternalFile file,
      @Nullable String root,
      @Nullable String requiredTag) {
    this.requiredTag = requiredTag;
    this.root = root;
    this.externalFiles = externalFiles;
    this.file = file;
  }

  @Override
  public String getName() {
    return file.location();
  }

  @Override
  public long getSize() {
    return file.size();
  }

  @Override
  public void read(long offset, int length, byte[] target) throws IOException {
    if (offset + length > file.size()) {
      throw Ranges.createPastEndError(file.location(), offset, length);
    }
    if (length > 0 && !tryRead(offset, length, target)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" has changed since it was listed with %d bytes: repeat the statement once the file is complete",
          file.location(),
          file.size());
    }
  }

  @Override
  public boolean needsNetwork(long startOffset, long endOffset) {
    return ExternalFiles.S3_LOCATION.matcher(file.location()).matches();
  }

  private boolean tryRead(long offset, int length, byte[] target) throws IOException {
    Version version;
    try {
      version =
          root != null && root.startsWith("/")
              ? LinkFreeFiles.readVersionedRange(
                  Path.of(root), Path.of(file.location()), offset, length, target)
              : externalFiles.readVersionedRange(file.location(), offset, length, target);
    } catch (EOFException _) {
      return false;
    }
    if (version == null || (requiredTag != null && !requiredTag.equals(version.tag()))) {
      return false;
    }
    firstVersion.compareAndSet(null, version);
    Long size = version.size();
    return version.equals(firstVersion.get()) && (size == null || size == file.size());
  }
}
