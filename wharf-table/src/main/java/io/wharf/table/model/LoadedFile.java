package io.wharf.table.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digests by which the file ledger recognizes a Parquet file.
 *
 * @param pathDigest of its real path
 * @param fingerprints of its content and the values in its directory names. Different files can
 *     share one, so a match never causes a skip. Markers are among them: see {@link
 *     #createDepthMarker}
 * @param contentDigest the fingerprint that it has under a path without directory values, or null
 *     if that is among {@code fingerprints}. It is looked up, but never added to the ledger
 * @param linkDigest of the path with symbolic links that named it, or null. It is looked up, since
 *     log formats 1 and 2 recorded such paths, but never added to the ledger
 * @param isExport whether COPY TO of this warehouse may have written it
 */
public record LoadedFile(
    UUID pathDigest,
    List<UUID> fingerprints,
    @Nullable UUID contentDigest,
    @Nullable UUID linkDigest,
    boolean isExport) {
  private static final int MARKER_VERSION = 10;
  private static final int ROW_MARKER_VERSION = 11;
  private static final int VERSION_SHIFT = 12;

  /** A coordinator holds these twice for all files of a statement while it applies the commit. */
  public LoadedFile {
    fingerprints = new PackedDigests(fingerprints);
  }

  /**
   * Returns the digest which records that directories gave {@code columnCount} columns of a content
   * their values. Equal files of different partitions share it, so a file does not look up its own.
   */
  public static UUID createDepthMarker(UUID contentDigest, int columnCount) {
    return replaceVersion(
        UUID.nameUUIDFromBytes((contentDigest + "/" + columnCount).getBytes(UTF_8)),
        MARKER_VERSION);
  }

  private static UUID replaceVersion(UUID digest, int version) {
    return new UUID(
        digest.getMostSignificantBits() ^ ((long) (digest.version() ^ version) << VERSION_SHIFT),
        digest.getLeastSignificantBits());
  }

  /** Returns the marker which proves that the fingerprints of a path are recorded. */
  public static UUID createContentMarker(UUID pathDigest) {
    return createDepthMarker(pathDigest, 0);
  }

  /**
   * Returns the marker which records the digest of a file's rows. Other tables may well have equal
   * rows, so it is looked up only in the set of the table that adopts the file.
   */
  public static UUID createRowMarker(UUID rowDigest) {
    return replaceVersion(rowDigest, ROW_MARKER_VERSION);
  }

  public static boolean isRowMarker(UUID digest) {
    return digest.version() == ROW_MARKER_VERSION;
  }

  public LoadedFile withMarkers(List<UUID> markers) {
    List<UUID> digests = new ArrayList<>(fingerprints);
    digests.addAll(markers);
    return new LoadedFile(pathDigest, List.copyOf(digests), contentDigest, linkDigest, isExport);
  }

  /** Returns the digest of the content alone, which is otherwise the first fingerprint. */
  public UUID getContentDigest() {
    return contentDigest != null ? contentDigest : fingerprints.getFirst();
  }

  /** Returns whether a fingerprint or the content digest satisfies {@code isKnown}. */
  public boolean hasKnownContent(Predicate<UUID> isKnown) {
    return fingerprints.stream()
            .filter(digest -> digest.version() != MARKER_VERSION && !isRowMarker(digest))
            .anyMatch(isKnown)
        || (contentDigest != null && isKnown.test(contentDigest));
  }

  /** Returns the path digests and fingerprints of {@code files}. */
  public static List<UUID> listDigests(Collection<LoadedFile> files) {
    return new PackedDigests(
        files.stream().mapToInt(file -> 1 + file.fingerprints.size()).sum(),
        files.stream()
            .flatMap(
                file -> Stream.concat(Stream.of(file.pathDigest), file.fingerprints.stream())));
  }
}
