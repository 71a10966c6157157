package io.wharf.exec.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.LocalFiles;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the range reads of a remote store on a local disk, across restarts. Scans read the same
 * ranges again and again, so each range is one file. Thread-safe.
 *
 * <p>Invariant: a file's checksum covers the warehouse id, the object name and the range as well as
 * the bytes, so a corrupt, truncated or foreign file is only a miss. So is a failure of the disk.
 */
public final class DiskCachingObjectStore extends ForwardingObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCachingObjectStore.class);
  private static final String SUFFIX = ".range";
  private static final int FILE_OVERHEAD_BYTES = 4096;

  /** Bounds how long the rows of a purged file outlive it on this disk. */
  private static final Duration RETENTION = Duration.ofDays(1);

  private record Entry(long size, Instant writeTime) {}

  private final Path directory;
  private final String warehouseId;
  private final Cache<Path, Entry> entries;

  /** Opens the cache in {@code directory}, which it creates if necessary and then owns. */
  public DiskCachingObjectStore(
      ObjectStore delegate, Path directory, String warehouseId, long maxBytes) throws IOException {
    super(delegate);
    this.directory = LocalFiles.createPrivateDirectory(directory);
    this.warehouseId = warehouseId;
    this.entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .<Path, Entry>weigher(
                (_, entry) -> Math.clamp(entry.size() + FILE_OVERHEAD_BYTES, 0, Integer.MAX_VALUE))
            .expireAfter(
                Expiry.<Path, Entry>writing(
                    (_, entry) ->
                        Duration.between(Instant.now(), entry.writeTime().plus(RETENTION))))
            .<Path, Entry>evictionListener((path, _, _) -> deleteFile(requireNonNull(path)))
            .build();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).toList()) {
        entries.put(file, new Entry(Files.size(file), Files.getLastModifiedTime(file).toInstant()));
      }
    }
  }

  /** Returns what the names of an object's cache files start with. */
  public static long hashObjectName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
  }

  /**
   * Deletes the ranges of all objects but those whose {@link #hashObjectName} {@code isLive}
   * accepts.
   */
  public void retainObjects(LongPredicate isLive) {
    for (Path file : entries.asMap().keySet()) {
      if (!isLive.test(
          HexFormat.fromHexDigitsToLong(
              file.getFileName().toString().replaceFirst("[-.].*", "")))) {
        deleteFile(file);
        entries.invalidate(file);
      }
    }
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    byte[] key = (warehouseId + "\n" + name + "\n" + offset + "\n" + length).getBytes(UTF_8);
    Path file =
        directory.resolve(
            HexFormat.of().toHexDigits(hashObjectName(name))
                + "-"
                + UUID.nameUUIDFromBytes(key)
                + SUFFIX);
    if (entries.getIfPresent(file) != null && tryReadFile(file, key, length, target)) {
      return;
    }
    super.readRange(name, offset, length, target);
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(computeChecksum(key, target, length));
      output.write(target, 0, length);
    } catch (IOException e) {
      LOGGER.warn("could not cache a range of object {} in {}: {}", name, file, e.toString());
    }
    entries.put(file, new Entry(length, Instant.now()));
  }

  private static boolean tryReadFile(Path file, byte[] key, int length, byte[] target) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] checksum = input.readNBytes(Integer.BYTES);
      return input.readNBytes(target, 0, length) == length
          && Arrays.equals(checksum, computeChecksum(key, target, length));
    } catch (IOException e) {
      LOGGER.debug("could not read cache file {}", file, e);
      return false;
    }
  }

  private static byte[] computeChecksum(byte[] key, byte[] content, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(content, 0, length);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("could not delete cache file {}: {}", file, e.toString());
    }
  }
}
