package io.wharf.storage;

import java.io.IOException;
import java.util.List;
/** Finds and reads the files that COPY names. One instance serves a node. Thread-safe. */
public final class ExternalFiles implements AutoCloseable {
  /** A file that any node can open: an absolute path or an {@code s3://} URI. */
  public record ExternalFile(String location, long size) {}

  public ExternalFiles(S3Options options) {}

  /** Returns the files that match a path or S3 URI with a glob, or fails with 58P01 if none does. */
  public List<ExternalFile> expand(String pattern) throws IOException {
    throw new UnsupportedOperationException();
  }

  public RangeReader open(ExternalFile file) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
