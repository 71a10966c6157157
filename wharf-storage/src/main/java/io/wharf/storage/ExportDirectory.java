package io.wharf.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory or S3 prefix that one COPY TO fills. Task attempts stage files under a hidden name,
 * and the coordinator publishes those of the accepted attempts. Thread-safe.
 *
 * <p>Invariant: the directory had no other visible file, no file is replaced, and once it has
 * {@link #SUCCESS_NAME}, all its files together hold each row exactly once.
 */
public final class ExportDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportDirectory.class);
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final String LOCK_NAME = "_wharf-export.lock";
  private static final String STAGING_PREFIX = "_wharf-staging-";

  /** A bucket has no directories, so this object shows that the staging directory exists. */
  private static final String STAGING_MARKER_NAME = "open";

  /** Follows the name of a staged object in that of the empty object that has its upload id. */
  private static final char UPLOAD_SEPARATOR = '~';

  private static final byte[] NO_CONTENT = new byte[0];

  /** A file of an attempt, and the subdirectory for it, which is empty or ends with '/'. */
  public record StagedFile(String name, String subdirectory) {}

  private final String location;
  private final UUID exportId;

  /** Null for a local directory. */
  private final @Nullable S3ObjectStore bucket;

  /** The directory's path, or its key prefix. */
  private final String prefix;

  /** The local directory below which no symbolic link is followed. */
  private final String root;

  private final Queue<String> publishedNames = new ConcurrentLinkedQueue<>();

  /** {@code location} ends with '/'. {@code grantedPrefix} is null for an administrator. */
  public ExportDirectory(
      ExternalFiles externalFiles, String location, @Nullable String grantedPrefix, UUID exportId) {
    this.location = location;
    this.exportId = exportId;
    Matcher s3 = ExternalFiles.S3_LOCATION.matcher(location);
    bucket = s3.matches() ? externalFiles.openBucket(s3.group(1)) : null;
    prefix = s3.matches() ? s3.group(2) : ExternalFiles.removeFileScheme(location);
    root = grantedPrefix == null ? prefix : grantedPrefix;
  }

  /** Takes the directory for this export, or throws 58P02 if it has files or another export. */
  public void acquire() throws IOException {
    if (bucket == null) {
      createDirectory("").close();
    }
    if (!createFile(LOCK_NAME, exportId.toString().getBytes(UTF_8))) {
      throw WharfException.format(
          SqlState.DUPLICATE_FILE,
          "another COPY TO is writing to \"%s\", or was interrupted: export to a new directory, or delete this one",
          location);
    }
    try {
      List<String> names = listNames("", ExportDirectory::isTemporary);
      if (!names.stream().allMatch(ExportDirectory::isTemporary)) {
        throw WharfException.format(
            SqlState.DUPLICATE_FILE,
            "\"%s\" is not empty, and COPY TO neither replaces files nor adds to them",
            location);
      }
      deleteStagedFiles(names.stream().filter(name -> name.startsWith(STAGING_PREFIX)).toList());
      if (bucket == null) {
        createDirectory(getStagingDirectory()).close();
      } else {
        boolean _ = createFile(getStagingDirectory() + STAGING_MARKER_NAME, NO_CONTENT);
      }
    } catch (IOException | RuntimeException e) {
      deleteFiles(List.of(LOCK_NAME));
      throw e;
    }
  }

  /** Stores {@code content} in a hidden file, and returns a name that ends with {@code suffix}. */
  public String stageFile(byte[] content, String suffix) throws IOException {
    String name = UUID.randomUUID() + suffix;
    if (bucket == null && !Files.isDirectory(Path.of(prefix + getStagingDirectory()))) {
      throw WharfException.format(
          SqlState.UNDEFINED_FILE,
          "a worker does not see the coordinator's directory \"%s\": export to a path that all nodes share, or to an s3:// URI",
          location);
    }
    String stagedName = getStagedName(name);
    if (bucket != null) {
      stageObject(bucket, stagedName, content);
    } else if (!createFile(stagedName, content)) {
      throw new FileAlreadyExistsException(location + stagedName);
    }
    return name;
  }

  /**
   * The request of a canceled attempt can arrive at any time, and MinIO ignores the condition of a
   * PUT for an absent key. So the rows travel in a multipart upload, whose id is in the name of an
   * empty object. If the marker exists after that object, {@link #release} will abort the upload.
   */
  private void stageObject(S3ObjectStore store, String name, byte[] content) throws IOException {
    String uploadId = store.startUpload(prefix + name);
    String uploadName =
        name
            + UPLOAD_SEPARATOR
            + Base64.getUrlEncoder().withoutPadding().encodeToString(uploadId.getBytes(UTF_8));
    boolean _ = createFile(uploadName, NO_CONTENT);
    if (store.get(prefix + getStagingDirectory() + STAGING_MARKER_NAME) == null
        || !store.tryCompleteUpload(prefix + name, uploadId, content)) {
      deleteStagedFiles(List.of(uploadName));
      throw new IOException("the export to \"%s\" no longer accepts files".formatted(location));
    }
  }

  /** Also aborts the incomplete uploads that {@code names} identify, and deletes their objects. */
  private void deleteStagedFiles(List<String> names) throws IOException {
    Set<String> allNames = new LinkedHashSet<>(names);
    for (String name : names) {
      int separator = name.lastIndexOf(UPLOAD_SEPARATOR);
      if (bucket != null && separator >= 0 && allNames.add(name.substring(0, separator))) {
        bucket.abortUpload(
            prefix + name.substring(0, separator),
            new String(Base64.getUrlDecoder().decode(name.substring(separator + 1)), UTF_8));
      }
    }
    deleteFiles(List.copyOf(allNames));
  }

  /**
   * Gives {@code file} a visible name that has {@code index} and the export's id, and so is new.
   */
  public void publishFile(StagedFile file, int index) throws IOException {
    String source = prefix + getStagedName(file.name());
    String name =
        "%spart-%05d-%s%s"
            .formatted(
                file.subdirectory(),
                index,
                exportId,
                file.name().substring(file.name().indexOf('.')));
    if (bucket != null) {
      publishedNames.add(name); // A request that fails may still have created the object.
      bucket.copyObject(source, prefix + name);
      return;
    }
    try (LinkFreeDirectory staging = openDirectory(Path.of(prefix + getStagingDirectory()));
        LinkFreeDirectory directory = createDirectory(file.subdirectory())) {
      staging.moveFile(Path.of(source).getFileName(), directory, Path.of(name).getFileName());
    }
    publishedNames.add(name);
    for (Path parent = Path.of(prefix + file.subdirectory());
        parent != null && parent.startsWith(prefix);
        parent = parent.getParent()) {
      syncDirectory(parent);
    }
  }

  private LinkFreeDirectory createDirectory(String subdirectory) throws IOException {
    return LinkFreeDirectory.create(Path.of(root), Path.of(prefix + subdirectory));
  }

  private LinkFreeDirectory openDirectory(Path path) throws IOException {
    return LinkFreeDirectory.open(Path.of(root), path);
  }

  private void syncDirectory(Path path) throws IOException {
    try (LinkFreeDirectory directory = openDirectory(path)) {
      directory.syncEntries();
    }
  }

  /** Marks the export as complete, or else deletes the files that it has published. */
  public void release(boolean isComplete) throws IOException {
    boolean keepsFiles = false;
    try {
      deleteStagingDirectory();
      keepsFiles = isComplete;
    } finally {
      if (!keepsFiles) {
        deleteFiles(List.copyOf(publishedNames));
        Set<String> deletedNames = Set.copyOf(publishedNames);
        deleteVersions("", deletedNames::contains);
      }
      deleteVersions(STAGING_PREFIX, _ -> true);
    }
    // Another export is excluded by the lock, a published file or the marker.
    if (isComplete && publishedNames.isEmpty()) {
      createSuccessMarker();
    }
    deleteFiles(List.of(LOCK_NAME));
    if (isComplete && !publishedNames.isEmpty()) {
      createSuccessMarker();
    }
  }

  /**
   * A versioned bucket keeps the rows of deleted files. An export must not need the permissions to
   * remove those, so a failure is only logged.
   */
  private void deleteVersions(String namePrefix, Predicate<String> nameFilter) {
    if (bucket == null) {
      return;
    }
    try {
      bucket.deleteNoncurrentVersions(
          prefix + namePrefix, key -> nameFilter.test(key.substring(prefix.length())));
    } catch (IOException e) {
      LOGGER.warn("{} may keep noncurrent versions of exported rows: {}", location, e.toString());
    }
  }

  /** After a failure the marker may still appear, so the published files must stay. */
  private void createSuccessMarker() throws IOException {
    if (bucket == null) {
      syncDirectory(Path.of(prefix));
    }
    if (createFile(SUCCESS_NAME, NO_CONTENT) && bucket == null) {
      syncDirectory(Path.of(prefix));
    }
  }

  /** Afterward, no attempt can stage a row. */
  private void deleteStagingDirectory() throws IOException {
    if (bucket != null) {
      deleteFiles(List.of(getStagingDirectory() + STAGING_MARKER_NAME));
    }
    while (true) {
      deleteStagedFiles(listNames(getStagingDirectory(), _ -> true));
      try {
        if (bucket == null) {
          deleteFiles(List.of(getStagingDirectory()));
        }
        return;
      } catch (DirectoryNotEmptyException _) {
        // A canceled attempt has staged another file. It starts none after its cancellation.
      }
    }
  }

  /** Omits the suffix of {@code name}, so that no reader's pattern matches a staged file. */
  private String getStagedName(String name) {
    return getStagingDirectory() + name.substring(0, name.indexOf('.'));
  }

  private String getStagingDirectory() {
    return STAGING_PREFIX + exportId + "/";
  }

  /** Returns false if the file exists. */
  private boolean createFile(String name, byte[] content) throws IOException {
    if (bucket != null) {
      return bucket.createObject(prefix + name, content);
    }
    Path path = Path.of(prefix + name);
    try (LinkFreeDirectory directory = openDirectory(LinkFreeDirectory.getParent(path));
        FileChannel channel = directory.createFile(path.getFileName())) {
      Channels.newOutputStream(channel).write(content);
      channel.force(false);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  private static boolean isTemporary(String name) {
    return name.equals(LOCK_NAME) || name.startsWith(STAGING_PREFIX);
  }

  /**
   * Returns the names of the files below {@code subdirectory}, relative to the directory, up to and
   * including the first that fails {@code isExpected}.
   */
  private List<String> listNames(String subdirectory, Predicate<String> isExpected)
      throws IOException {
    List<String> names = new ArrayList<>();
    Predicate<String> collector = name -> names.add(name) && isExpected.test(name);
    if (bucket != null) {
      bucket.visitObjects(
          prefix + subdirectory,
          /* isRecursive= */ true,
          object ->
              object.name().endsWith("/")
                  || collector.test(object.name().substring(prefix.length())));
      return names;
    }
    Path directory = Path.of(prefix).toRealPath();
    try (Stream<Path> paths =
        Files.find(
            directory.resolve(subdirectory), Integer.MAX_VALUE, (_, file) -> !file.isDirectory())) {
      boolean _ = paths.map(path -> directory.relativize(path).toString()).allMatch(collector);
      return names;
    }
  }

  private void deleteFiles(List<String> names) throws IOException {
    if (bucket != null) {
      bucket.deleteAll(names.stream().map(name -> prefix + name).toList());
      return;
    }
    for (String name : names) {
      Path path = Path.of(prefix + name);
      try (LinkFreeDirectory directory = openDirectory(LinkFreeDirectory.getParent(path))) {
        directory.deleteIfExists(path.getFileName());
      } catch (NoSuchFileException _) {
        // The file was deleted with its directory.
      }
    }
  }
}
