package io.wharf.exec.cache;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.ManagedCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Confirms a purge from a listing of the disk cache's directory. That also holds the files that
 * {@link DiskCache} failed to delete, and those of an earlier run if the cache is disabled now.
 */
public record DiskCacheSweeper(Path directory) implements ManagedCache {
  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> retainObjects(purge.isLiveObject());
      case Drop _ -> {}
    }
  }

  /** Deletes the cache files of the objects that {@code isLive} rejects, or throws 58030. */
  public void retainObjects(LongPredicate isLive) {
    if (Files.notExists(directory)) {
      return;
    }
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String fileName = file.getFileName().toString();
        Extent extent = Extent.parseFileName(fileName);
        if (extent == null ? DiskCache.isCacheFile(fileName) : !isLive.test(extent.objectHash())) {
          Files.deleteIfExists(file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new WharfException(
          SqlState.IO_ERROR,
          "could not delete the cache files in %s: %s".formatted(directory, e),
          e);
    }
  }
}
