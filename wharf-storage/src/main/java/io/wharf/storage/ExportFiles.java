package io.wharf.storage;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryReservation;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Creates the files that COPY TO names. Thread-safe.
 *
 * <p>Invariant: a file appears complete or not at all, never replaces another, and is never in the
 * warehouse's store. Its name is that of a data file, so that no program takes it for
 * configuration.
 */
public final class ExportFiles {
  private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(csv|tsv|txt|parquet)");

  /** An object is buffered, because it is created with one conditional request. */
  private static final int MAX_OBJECT_BYTES = 1 << 30;

  /** Writes a file's content. */
  public interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  private final ExternalFiles externalFiles;
  private final URI storeUri;

  public ExportFiles(ExternalFiles externalFiles, URI storeUri) {
    this.externalFiles = externalFiles;
    this.storeUri = storeUri;
  }

  /**
   * Creates the file at an absolute path or an S3 URI. {@code memory} covers an object's buffer. No
   * symbolic link is followed below {@code grantedPrefix}, which is null for an administrator.
   */
  public void create(
      String location, @Nullable String grantedPrefix, MemoryReservation memory, Content content)
      throws IOException {
    if (!FILE_NAME.matcher(location).matches()) {
      throw createNameError(
          location, "it must end in .csv, .tsv, .txt or .parquet, or in / for a directory");
    }
    Matcher s3 = ExternalFiles.S3_LOCATION.matcher(location);
    if (s3.matches()) {
      createObject(location, s3.group(1), s3.group(2), memory, content);
    } else {
      createLocalFile(location, grantedPrefix, content);
    }
  }

  /** Returns the acquired directory at {@code location}, which ends with '/'. */
  public ExportDirectory acquireDirectory(
      String location, @Nullable String grantedPrefix, UUID exportId) throws IOException {
    Matcher s3 = ExternalFiles.S3_LOCATION.matcher(location);
    if (s3.matches()) {
      checkKey(location, s3.group(1), s3.group(2) + exportId);
    } else {
      Path path = Path.of(ExternalFiles.removeFileScheme(location));
      if (!path.isAbsolute() || !path.equals(path.normalize())) {
        throw createNameError(
            location, "it must be an s3:// URI, or an absolute path without \".\" and \"..\"");
      }
      checkDirectory(location, LocalFiles.resolveExistingPart(path));
    }
    ExportDirectory directory =
        new ExportDirectory(externalFiles, location, grantedPrefix, exportId);
    directory.acquire();
    return directory;
  }

  private void checkDirectory(String location, Path realPath) throws IOException {
    if (!"s3".equals(storeUri.getScheme())
        && realPath.startsWith(Path.of(storeUri.getPath()).toRealPath())) {
      throw createStoreError(location);
    }
  }

  private void checkKey(String location, String bucket, String key) {
    if (Arrays.stream(key.split("/", -1)).anyMatch(Set.of("", ".", "..")::contains)) {
      throw createNameError(location, "no part of the key may be empty, \".\" or \"..\"");
    }
    if ("s3".equals(storeUri.getScheme())
        && bucket.equals(storeUri.getAuthority())
        && Path.of("/", key).startsWith(Path.of("/", storeUri.getPath()))) {
      throw createStoreError(location);
    }
  }

  private void createLocalFile(String location, @Nullable String grantedPrefix, Content content)
      throws IOException {
    Path path = Path.of(ExternalFiles.removeFileScheme(location));
    Path parent = path.getParent();
    if (parent == null || !path.isAbsolute() || !Files.isDirectory(parent)) {
      throw createNameError(
          location, "it must be an s3:// URI, or an absolute path in a directory that exists");
    }
    checkDirectory(location, parent.toRealPath());
    if (Files.exists(path)) {
      throw createExistsError(location);
    }
    Path root = grantedPrefix == null ? parent : Path.of(grantedPrefix);
    Path partial = Path.of(".wharf-export-" + UUID.randomUUID());
    try (LinkFreeDirectory directory = LinkFreeDirectory.open(root, parent)) {
      try (FileChannel channel = directory.createFile(partial)) {
        OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
        content.writeTo(output);
        output.flush();
        channel.force(false);
        // Unlike a rename, it fails if the name is taken. The JDK lacks linkat, so the path is
        // checked again.
        LinkFreeDirectory.open(root, parent).close();
        Files.createLink(path, parent.resolve(partial));
      } catch (FileAlreadyExistsException _) {
        throw createExistsError(location);
      } finally {
        directory.deleteIfExists(partial);
      }
      directory.syncEntries();
    }
  }

  private void createObject(
      String location, String bucket, String key, MemoryReservation memory, Content content)
      throws IOException {
    checkKey(location, bucket, key);
    ByteArrayOutputStream buffer =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            long byteCount = (long) count + length;
            if (byteCount > MAX_OBJECT_BYTES) {
              throw WharfException.format(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "\"%s\" would exceed the limit of %d bytes: export to a prefix that ends in /",
                  location,
                  MAX_OBJECT_BYTES);
            }
            if (byteCount > buf.length) {
              memory.resize(4 * byteCount); // The doubled buffer, and its final copy.
            }
            super.write(bytes, offset, length);
          }
        };
    content.writeTo(buffer);
    if (!externalFiles.openBucket(bucket).createObject(key, buffer.toByteArray())) {
      throw createExistsError(location);
    }
  }

  private static WharfException createNameError(String location, String rule) {
    return WharfException.format(
        SqlState.INVALID_PARAMETER_VALUE, "cannot export to \"%s\": %s", location, rule);
  }

  private static WharfException createStoreError(String location) {
    return WharfException.format(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "cannot export to \"%s\": it is inside the warehouse's store",
        location);
  }

  private static WharfException createExistsError(String location) {
    return WharfException.format(
        SqlState.DUPLICATE_FILE,
        "\"%s\" already exists, and COPY TO does not replace files",
        location);
  }
}
