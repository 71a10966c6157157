package io.wharf.iceberg;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Gives the Iceberg library read-only access to another table's metadata files. */
record ExternalFileIo(ExternalFiles externalFiles) implements FileIO {
  /** Converts Hadoop's spellings of a location to the one that {@link ExternalFiles} uses. */
  static String normalizeLocation(String location) {
    String normalized =
        location.replaceFirst("^s3[an]://", "s3://").replaceFirst("^file:(//)?(?=/)", "");
    if (!ExternalFiles.isLocation(normalized)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "location \"%s\" is not supported: expected an absolute path, or a file: or s3:// URI",
          location);
    }
    return normalized;
  }

  @Override
  public InputFile newInputFile(String location) {
    try {
      List<ExternalFile> matches = externalFiles.expand(normalizeLocation(location));
      if (matches.size() > 1) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "\"%s\" matches %d files: expected one metadata file",
            location,
            matches.size());
      }
      return newInputFile(matches.getFirst().location(), matches.getFirst().size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return new InMemoryInputFile(location, readFile(location, length));
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    return new InMemoryInputFile(
        manifest.path(),
        FixedPartitions.convertManifest(readFile(manifest.path(), manifest.length())));
  }

  private byte[] readFile(String location, long length) {
    byte[] content = new byte[Math.toIntExact(length)];
    try {
      externalFiles.readRange(normalizeLocation(location), 0, content.length, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content;
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("an import does not write " + location);
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("an import does not delete " + location);
  }
}
