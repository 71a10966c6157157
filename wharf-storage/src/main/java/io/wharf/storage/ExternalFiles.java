package io.wharf.storage;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.S3ObjectStore.ListedObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Finds and reads files outside the warehouse. One instance serves a node. Thread-safe. */
public final class ExternalFiles implements AutoCloseable {
  private static final int MAX_CONCURRENT_LISTING_COUNT = 32;

  /** Stands for files whose locations are lost, so that they are never known to be absent. */
  public static final String UNKNOWN_LOCATION_PREFIX = "/.wharf-unknown/";

  static final Pattern S3_LOCATION = Pattern.compile("s3://([^/]+)/(.*)", Pattern.DOTALL);
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");
  private static final Pattern DEVICE_NUMBER = Pattern.compile("dev=\\w+,");
  private static final int LISTED_FILE_BYTES = 128;
  private static final String FILE_SCHEME = "file://";

  private final S3Options options;
  private final ConcurrentMap<String, S3ObjectStore> storesByBucket = new ConcurrentHashMap<>();

  /**
   * A file that any node can open: an absolute path or an {@code s3://} URI.
   *
   * @param versionTag changes when the file is replaced; null unless a listing has supplied it
   */
  public record ExternalFile(String location, long size, @Nullable String versionTag) {}

  /** Returns whether {@code name} is the location of an external file, not an object's name. */
  public static boolean isLocation(String name) {
    return name.startsWith("/") || name.startsWith("s3://");
  }

  public ExternalFiles(S3Options options) {
    this.options = options;
  }

  /**
   * Returns, in order, the files that match a path or S3 URI, or fails with 58P01 if none does. In
   * a glob, {@code *} stays within a directory and {@code **} does not. A file, or a leading
   * directory, that exists under its literal name is not a glob.
   */
  public List<ExternalFile> expand(String pattern) throws IOException {
    return expand(pattern, _ -> {});
  }

  /** Like {@link #expand(String)}, but passes each match's heap size to {@code memoryReserver}. */
  public List<ExternalFile> expand(String pattern, LongConsumer memoryReserver) throws IOException {
    Matcher s3 = S3_LOCATION.matcher(pattern);
    List<ExternalFile> files = new ArrayList<>();
    Consumer<ExternalFile> collector =
        file -> {
          memoryReserver.accept(LISTED_FILE_BYTES + file.location().length());
          files.add(file);
        };
    try {
      if (s3.matches()) {
        expandKeys(s3.group(1), s3.group(2), collector);
        files.sort(Comparator.comparing(ExternalFile::location));
      } else {
        expandPaths(pattern, collector);
        files.sort(Comparator.comparing(file -> Path.of(file.location())));
      }
    } catch (PatternSyntaxException e) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "file pattern \"%s\" is invalid: %s".formatted(pattern, e.getDescription()),
          e);
    }
    if (files.isEmpty()) {
      throw WharfException.format(
          SqlState.UNDEFINED_FILE,
          "no file matches \"%s\": expected a path or an s3://bucket/key URI of a file, or a pattern"
              + " such as directory/*.parquet",
          pattern);
    }
    return files;
  }

  private void expandKeys(String bucket, String pattern, Consumer<ExternalFile> collector)
      throws IOException {
    S3ObjectStore store = openBucket(bucket);
    Consumer<ListedObject> objectCollector =
        object -> {
          if (!object.name().endsWith("/")) {
            collector.accept(
                new ExternalFile(
                    "s3://" + bucket + "/" + object.name(), object.size(), object.entityTag()));
          }
        };
    ListedObject first = findFirstObject(store, pattern);
    if (first != null && first.name().equals(pattern)) {
      objectCollector.accept(first);
      return;
    }
    int literalLength = findLiteralLength(pattern);
    if (literalLength == pattern.length()) {
      return;
    }
    int slashIndex = pattern.lastIndexOf('/');
    while (slashIndex > literalLength
        && findFirstObject(store, pattern.substring(0, slashIndex + 1)) == null) {
      slashIndex = pattern.lastIndexOf('/', slashIndex - 1);
    }
    String directory = pattern.substring(0, slashIndex + 1);
    String glob = pattern.substring(directory.length());
    PathMatcher matcher = compileGlob(glob);
    store.visitObjects(
        directory + glob.substring(0, findLiteralLength(glob)),
        glob.contains("/") || glob.contains("**"),
        object -> {
          if (object.name().startsWith(directory)
              && matcher.matches(Path.of(object.name().substring(directory.length())))) {
            objectCollector.accept(object);
          }
          return true;
        });
  }

  /** Returns null if no name starts with {@code prefix}. */
  private static @Nullable ListedObject findFirstObject(S3ObjectStore store, String prefix)
      throws IOException {
    List<ListedObject> objects = new ArrayList<>();
    store.visitObjects(prefix, /* isRecursive= */ true, object -> !objects.add(object));
    return objects.isEmpty() ? null : objects.getFirst();
  }

  /** Returns the longest prefix of {@code pattern} that ends with '/' and passes a test, or "". */
  private static String findDirectory(String pattern, Predicate<String> test) {
    int index = pattern.lastIndexOf('/');
    while (index >= 0 && !test.test(pattern.substring(0, index + 1))) {
      index = pattern.lastIndexOf('/', index - 1);
    }
    return pattern.substring(0, index + 1);
  }

  private static void expandPaths(String pattern, Consumer<ExternalFile> collector)
      throws IOException {
    String text = removeFileScheme(pattern);
    Path literal = Path.of(text).toAbsolutePath().normalize();
    if (Files.isRegularFile(literal)) {
      collector.accept(describeFile(literal));
      return;
    }
    String base = findDirectory(text, prefix -> Files.isDirectory(Path.of(prefix).normalize()));
    Path directory = Path.of(base).toAbsolutePath().normalize();
    String glob = text.substring(base.length());
    int literalLength = findLiteralLength(glob);
    if (literalLength == glob.length() || glob.lastIndexOf('/', literalLength) >= 0) {
      return;
    }
    PathMatcher matcher = compileGlob(glob);
    int maxDepth = glob.contains("**") ? Integer.MAX_VALUE : Path.of(glob).getNameCount();
    try (Stream<Path> matches =
        Files.find(
            directory,
            maxDepth,
            (path, attributes) ->
                attributes.isRegularFile() && matcher.matches(directory.relativize(path)),
            FileVisitOption.FOLLOW_LINKS)) {
      for (Iterator<Path> paths = matches.iterator(); paths.hasNext(); ) {
        collector.accept(describeFile(paths.next()));
      }
    }
  }

  private static ExternalFile describeFile(Path path) throws IOException {
    SingleVersionReader.Version version = readVersion(path);
    return new ExternalFile(path.toString(), requireNonNull(version.size()), version.tag());
  }

  /**
   * Returns {@code pattern} from the '/' before the first component that {@code location} does not
   * have literally, or "" if it names that file.
   */
  static String getWildcardPart(String pattern, String location) {
    return normalizeLocation(pattern).equals(location)
        ? ""
        : "/" + pattern.substring(findLiteralDirectory(pattern, location).length());
  }

  /**
   * Returns the part of {@code location}, which {@code pattern} matches or contains, below the
   * components that the pattern spells literally. It is empty or starts with '/'.
   */
  public static String getMatchedPart(String pattern, String location) {
    return normalizeLocation(pattern).equals(location)
        ? ""
        : location.substring(
            normalizeDirectory(findLiteralDirectory(pattern, location)).length() - 1);
  }

  private static String findLiteralDirectory(String pattern, String location) {
    return findDirectory(pattern, prefix -> location.startsWith(normalizeDirectory(prefix)));
  }

  private static String normalizeDirectory(String directory) {
    String location = normalizeLocation(directory);
    return location.endsWith("/") ? location : location + "/";
  }

  private static String normalizeLocation(String location) {
    return S3_LOCATION.matcher(location).matches()
        ? location
        : Path.of(removeFileScheme(location)).toAbsolutePath().normalize().toString();
  }

  public static String removeFileScheme(String location) {
    return location.startsWith(FILE_SCHEME) ? location.substring(FILE_SCHEME.length()) : location;
  }

  /** Returns the index of the first wildcard of {@code glob}, or its length. */
  public static int findLiteralLength(String glob) {
    Matcher special = GLOB_CHARACTER.matcher(glob);
    return special.find() ? special.start() : glob.length();
  }

  /** As in shells, {@code **} followed by '/' also matches no directory at all. */
  private static PathMatcher compileGlob(String glob) {
    PathMatcher matcher =
        FileSystems.getDefault()
            .getPathMatcher("glob:" + replaceLineTerminators(glob).replace("**/", "{**/,}"));
    return path -> {
      String text = replaceLineTerminators(path.toString());
      return matcher.matches(text.equals(path.toString()) ? path : Path.of(text));
    };
  }

  /** The JDK's {@code **} matches no line terminator, so each becomes another control character. */
  private static String replaceLineTerminators(String text) {
    return text.replace('\n', '\1')
        .replace('\r', '\2')
        .replace('\u0085', '\3')
        .replace('\u2028', '\4')
        .replace('\u2029', '\5');
  }

  /**
   * Returns the {@code locations} that are known to have no file. It lists each S3 directory once.
   */
  public List<String> listAbsentLocations(List<String> locations) throws IOException {
    try {
      return locations.stream()
          .filter(location -> !location.startsWith(UNKNOWN_LOCATION_PREFIX))
          .collect(
              Collectors.groupingBy(
                  location -> location.substring(0, location.lastIndexOf('/') + 1)))
          .entrySet()
          .stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_LISTING_COUNT,
                  directory -> selectAbsent(directory.getKey(), directory.getValue())))
          .flatMap(Set::stream)
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private Set<String> selectAbsent(String directory, List<String> locations) {
    Set<String> remaining = new HashSet<>(locations);
    Matcher s3 = S3_LOCATION.matcher(directory);
    if (s3.matches()) {
      removeStoredLocations(s3.group(1), s3.group(2), remaining);
    } else {
      remaining.removeIf(location -> !Files.notExists(Path.of(location)));
    }
    return remaining;
  }

  /** Removes the {@code locations} under {@code prefix} that have a version, current or not. */
  private void removeStoredLocations(String bucket, String prefix, Set<String> locations) {
    try {
      openBucket(bucket)
          .visitObjects(
              prefix,
              /* isRecursive= */ false,
              object -> {
                locations.remove("s3://" + bucket + "/" + object.name());
                return !locations.isEmpty();
              });
      if (!locations.isEmpty()) {
        for (String name : openBucket(bucket).listVersionedNames(prefix)) {
          locations.remove("s3://" + bucket + "/" + name);
        }
      }
    } catch (IOException e) {
      if (!(e.getCause() instanceof NoSuchBucketException)) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns {@code location} without symbolic links, or unchanged if it is no existing path. */
  public static String resolveLinks(String location) {
    try {
      return location.startsWith("/") ? Path.of(location).toRealPath().toString() : location;
    } catch (NoSuchFileException _) {
      return location;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a reader that fails with 55000 rather than read two versions of {@code file}. */
  public RangeReader open(ExternalFile file) {
    return open(file, null);
  }

  /** Unless {@code root} is null, the reader follows no symbolic link below that directory. */
  public RangeReader open(ExternalFile file, @Nullable String root) {
    return new SingleVersionReader(this, file, root, null);
  }

  /** Like {@link #open(ExternalFile, String)}, but reads only the version that was listed. */
  public RangeReader openListedVersion(ExternalFile file, @Nullable String root) {
    return new SingleVersionReader(this, file, root, file.versionTag());
  }

  /** Returns whether S3 has refused a request for lack of a permission. */
  public static boolean isAccessDenied(IOException failure) {
    return failure.getCause() instanceof S3Exception refusal && refusal.statusCode() == 403;
  }

  /** Returns whether a path or an S3 URI names a file. It reads an object whole. */
  public boolean exists(String location) throws IOException {
    Matcher s3 = S3_LOCATION.matcher(location);
    return s3.matches()
        ? openBucket(s3.group(1)).get(s3.group(2)) != null
        : Files.isRegularFile(Path.of(location));
  }

  /** Reads exactly {@code length} bytes of an immutable file. */
  public void readRange(String location, long offset, int length, byte[] target)
      throws IOException {
    Matcher s3 = S3_LOCATION.matcher(location);
    if (s3.matches()) {
      openBucket(s3.group(1)).readRange(s3.group(2), offset, length, target);
    } else {
      LocalFiles.readRange(Path.of(location), offset, length, target);
    }
  }

  /** Returns the version that was read, or null if the file changed during the read. */
  SingleVersionReader.@Nullable Version readVersionedRange(
      String location, long offset, int length, byte[] target) throws IOException {
    Matcher s3 = S3_LOCATION.matcher(location);
    if (s3.matches()) {
      return openBucket(s3.group(1)).readVersionedRange(s3.group(2), offset, length, target);
    }
    Path path = Path.of(location);
    SingleVersionReader.Version version = readVersion(path);
    LocalFiles.readRange(path, offset, length, target);
    return version.equals(readVersion(path)) ? version : null;
  }

  private static SingleVersionReader.Version readVersion(Path path) throws IOException {
    return describeVersion(Files.readAttributes(path, BasicFileAttributes.class));
  }

  /** The tag omits the device, whose number differs among the nodes that mount a file system. */
  static SingleVersionReader.Version describeVersion(BasicFileAttributes file) {
    return new SingleVersionReader.Version(
        DEVICE_NUMBER.matcher(String.valueOf(file.fileKey())).replaceFirst("")
            + " "
            + file.lastModifiedTime(),
        file.size());
  }

  S3ObjectStore openBucket(String bucket) {
    return storesByBucket.computeIfAbsent(
        bucket,
        _ -> {
          try {
            return new S3ObjectStore(bucket, "", options);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public void close() {
    storesByBucket.values().forEach(ObjectStore::close);
  }
}
