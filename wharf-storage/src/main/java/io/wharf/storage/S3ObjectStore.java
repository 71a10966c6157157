package io.wharf.storage;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An object store under a prefix of an S3 bucket. Put-if-absent is {@code If-None-Match: *}. Every
 * request ends within a timeout, and only "no such key" means that an object is absent.
 */
public final class S3ObjectStore implements ObjectStore {

  /**
   * A PUT of this size sends {@code Expect: 100-continue}, or a server that refuses it early would
   * reset the connection. A smaller one must not: MinIO blocks reads of the name until it has the
   * body, which a paused process does not send.
   */
  private static final long MIN_EXPECT_BYTES = 64 << 10;

  /** XML cannot represent every key, such as one with a control character. The SDK decodes. */
  static final EncodingType KEY_ENCODING = EncodingType.URL;

  private static final int MAX_CONNECTIONS = 256;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  /** Shorter than {@link #CALL_TIMEOUT}, so that the failure reports the service's last reply. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(55);

  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes \\d+-\\d+/(\\d+)");

  /** The objects that can exceed one part. Other programs may share a bucket's root. */
  private static final Pattern OWN_NAME =
      Pattern.compile(
          "(data|checkpoint-parts|iceberg/tables|iceberg/locations)/\\d+/.*|views/[\\d_]+-[0-9a-f]{32}-.*|(checkpoints|backup|gc/summaries)/\\d{20}.*|log/([0-9a-f-]{36}/)?\\d{20}");

  private static final int MAX_CONFLICT_ATTEMPTS = 8;
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int INSUFFICIENT_STORAGE = 507;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private enum PutOutcome {
    CREATED,
    EXISTED,
    EXISTED_AT_RETRY
  }

  private final S3Client client;
  private final S3Uploads uploads;
  private final S3Deletions deletions;
  private final S3RetryStrategy retryStrategy;
  private final S3Clock clock = new S3Clock();
  private final String bucket;
  private final String keyPrefix;

  /** {@code keyPrefix} is empty or ends with '/'. */
  public S3ObjectStore(String bucket, String keyPrefix, S3Options options) throws IOException {
    this(bucket, keyPrefix, options, RETRY_TIMEOUT);
  }

  /** Retries no request for longer than {@code retryTimeout}. */
  public S3ObjectStore(String bucket, String keyPrefix, S3Options options, Duration retryTimeout)
      throws IOException {
    this.retryStrategy = new S3RetryStrategy(retryTimeout);
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
    S3ClientBuilder builder =
        S3Client.builder()
            .forcePathStyle(options.pathStyle())
            .serviceConfiguration(
                configuration -> configuration.expectContinueThresholdInBytes(MIN_EXPECT_BYTES))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                configuration ->
                    configuration
                        .apiCallTimeout(CALL_TIMEOUT)
                        .retryStrategy(retryStrategy)
                        .addExecutionInterceptor(clock)
                        .addExecutionInterceptor(new S3ResponseValidator()))
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTIONS)
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(SOCKET_TIMEOUT));
    if (options.endpoint() != null) {
      builder.endpointOverride(options.endpoint());
    }
    if (options.region() != null) {
      builder.region(Region.of(options.region()));
    }
    if (options.credentials() != null) {
      builder.credentialsProvider(options.credentials());
    }
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw createFailure("open", "", e);
    }
    uploads = new S3Uploads(client, bucket);
    deletions = new S3Deletions(client, bucket, retryStrategy);
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    try {
      uploads.put(keyPrefix + name, parts);
    } catch (SdkException e) {
      throw createFailure("write", name, e);
    }
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    try {
      ResponseBytes<GetObjectResponse> current = client.getObjectAsBytes(describeGet(name).build());
      if (!Arrays.equals(current.asByteArrayUnsafe(), expected)) {
        return false;
      }
      uploads.putWhole(describePut(name).ifMatch(current.response().eTag()), content);
      return true;
    } catch (SdkException e) {
      if (e instanceof NoSuchKeyException
          || hasStatus(e, PRECONDITION_FAILED)
          || hasStatus(e, CONFLICT)) {
        return false;
      }
      throw createFailure("replace", name, e);
    }
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return putConditionally(name, content) == PutOutcome.CREATED;
  }

  /**
   * Like {@link #putIfAbsent}, for content that does not identify its writer. If a retry finds an
   * object with the same content, it counts as the result of this call's earlier attempt.
   */
  boolean createObject(String name, byte[] content) throws IOException {
    return switch (putConditionally(name, content)) {
      case CREATED -> true;
      case EXISTED -> false;
      case EXISTED_AT_RETRY -> Arrays.equals(get(name), content);
    };
  }

  /** Returns the id of an upload that another process can abort, unlike a PUT. */
  String startUpload(String name) throws IOException {
    try {
      return uploads.startUpload(keyPrefix + name);
    } catch (SdkException e) {
      throw createFailure("create", name, e);
    }
  }

  /** Returns false if the upload was aborted. */
  boolean tryCompleteUpload(String name, String uploadId, byte[] content) throws IOException {
    try {
      uploads.putSinglePart(keyPrefix + name, uploadId, content);
      return true;
    } catch (SdkException e) {
      if (hasStatus(e, NOT_FOUND)) {
        // An earlier attempt of the last request may have completed it.
        return Arrays.equals(get(name), content);
      }
      throw createFailure("write", name, e);
    }
  }

  /** Afterward, the upload has created its object or never will. */
  void abortUpload(String name, String uploadId) throws IOException {
    try {
      uploads.abort(keyPrefix + name, uploadId);
    } catch (SdkException e) {
      throw createFailure("abort the upload of", name, e);
    }
  }

  /** Copies an object within the service. */
  void copyObject(String sourceName, String targetName) throws IOException {
    try {
      client.copyObject(
          request ->
              request
                  .sourceBucket(bucket)
                  .sourceKey(keyPrefix + sourceName)
                  .destinationBucket(bucket)
                  .destinationKey(keyPrefix + targetName));
    } catch (SdkException e) {
      throw createFailure("create", targetName, e);
    }
  }

  private PutOutcome putConditionally(String name, byte[] content) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        uploads.putWhole(describePut(name).ifNoneMatch("*"), content);
        return PutOutcome.CREATED;
      } catch (SdkException e) {
        if (hasStatus(e, PRECONDITION_FAILED)) {
          return attempt == 1 && Objects.equals(e.numAttempts(), 1)
              ? PutOutcome.EXISTED
              : PutOutcome.EXISTED_AT_RETRY;
        }
        // A conflict with a concurrent request implies no winner.
        if (!hasStatus(e, CONFLICT) || attempt == MAX_CONFLICT_ATTEMPTS) {
          throw createFailure("create", name, e);
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000L << attempt));
      }
    }
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    try {
      return client.getObjectAsBytes(describeGet(name).build()).asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException e) {
      throw createFailure("read", name, e);
    }
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    if (length > 0) {
      GetObjectResponse _ = fetchRange(name, offset, length, target);
    }
  }

  SingleVersionReader.Version readVersionedRange(
      String name, long offset, int length, byte[] target) throws IOException {
    GetObjectResponse response = fetchRange(name, offset, length, target);
    Matcher range = CONTENT_RANGE.matcher(String.valueOf(response.contentRange()));
    return new SingleVersionReader.Version(
        String.valueOf(response.eTag()), range.matches() ? Long.valueOf(range.group(1)) : null);
  }

  private GetObjectResponse fetchRange(String name, long offset, int length, byte[] target)
      throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    try {
      Optional<GetObjectResponse> result =
          client.getObject(
              describeGet(name).range(range).build(),
              (response, body) ->
                  tryReadBody(body, length, target) ? Optional.of(response) : Optional.empty());
      if (result.isPresent()) {
        return result.get();
      }
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(name);
    } catch (SdkException e) {
      if (!hasStatus(e, RANGE_NOT_SATISFIABLE)) {
        throw createFailure("read", name, e);
      }
    }
    throw Ranges.createPastEndError(name, offset, length);
  }

  /**
   * Returns false unless {@code body} has exactly {@code length} bytes. The SDK's own reader copies
   * a body through a buffer that it keeps doubling.
   */
  private static boolean tryReadBody(InputStream body, int length, byte[] target) {
    try {
      return body.readNBytes(target, 0, length) == length && body.read() < 0;
    } catch (IOException e) {
      throw RetryableException.create("could not read the body of the response", e);
    }
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return listAfter(prefix, "");
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    try {
      return client
          .listObjectsV2Paginator(
              request ->
                  request
                      .bucket(bucket)
                      .prefix(keyPrefix + prefix)
                      .encodingType(KEY_ENCODING)
                      .startAfter(startName.isEmpty() ? null : keyPrefix + startName))
          .contents()
          .stream()
          .map(object -> new ObjectInfo(object.key().substring(keyPrefix.length()), object.size()))
          .sorted(Comparator.comparing(ObjectInfo::name))
          .toList();
    } catch (SdkException e) {
      throw createFailure("list", prefix, e);
    }
  }

  /**
   * Passes the objects whose names start with {@code prefix} to {@code visitor} until it returns
   * false. It retains only one page of the listing.
   *
   * @param isRecursive false to omit the names that have a '/' after {@code prefix}
   */
  void visitObjects(String prefix, boolean isRecursive, Predicate<ListedObject> visitor)
      throws IOException {
    try {
      for (S3Object object :
          client
              .listObjectsV2Paginator(
                  request ->
                      request
                          .bucket(bucket)
                          .prefix(keyPrefix + prefix)
                          .encodingType(KEY_ENCODING)
                          .delimiter(isRecursive ? null : "/"))
              .contents()) {
        CancellationScope.throwIfCanceled();
        if (!visitor.test(
            new ListedObject(
                object.key().substring(keyPrefix.length()), object.size(), object.eTag()))) {
          return;
        }
      }
    } catch (SdkException e) {
      throw createFailure("list", prefix, e);
    }
  }

  /** The {@code entityTag} is null if the server did not list it. */
  record ListedObject(String name, long size, @Nullable String entityTag) {}

  @Override
  public void delete(String name) throws IOException {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + name));
    } catch (SdkException e) {
      throw createFailure("delete", name, e);
    }
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    try {
      deletions.deleteKeys(names.stream().map(name -> keyPrefix + name).toList());
    } catch (SdkException e) {
      throw createFailure("delete the batch of", names.getFirst(), e);
    }
  }

  @Override
  public void removeAbandonedWrites(Duration minimumAge) throws IOException {
    Instant cutoff = Instant.now().minus(minimumAge);
    try {
      for (MultipartUpload upload :
          client
              .listMultipartUploadsPaginator(
                  request -> request.bucket(bucket).prefix(keyPrefix).encodingType(KEY_ENCODING))
              .uploads()) {
        if (upload.initiated().isBefore(cutoff)
            && OWN_NAME.matcher(upload.key().substring(keyPrefix.length())).matches()) {
          uploads.abort(upload.key(), upload.uploadId());
        }
      }
    } catch (SdkException e) {
      throw createFailure("remove abandoned uploads under", "", e);
    }
  }

  @Override
  public List<ObjectInfo> listNoncurrentVersions(String prefix) throws IOException {
    try {
      return S3Versions.listVersions(client, bucket, keyPrefix + prefix).stream()
          .filter(version -> !version.isLatest())
          .map(
              version ->
                  new ObjectInfo(version.key().substring(keyPrefix.length()), version.size()))
          .toList();
    } catch (SdkException e) {
      throw createFailure("list noncurrent versions under", prefix, e);
    }
  }

  @Override
  public void deleteNoncurrentVersions(String prefix, Predicate<String> nameFilter)
      throws IOException {
    try {
      S3Versions.deleteNoncurrent(
          client,
          bucket,
          keyPrefix + prefix,
          key -> nameFilter.test(key.substring(keyPrefix.length())));
    } catch (SdkException e) {
      throw createFailure("delete noncurrent versions under", prefix, e);
    }
  }

  /** Returns the names under {@code prefix} that have a version, current or not. */
  List<String> listVersionedNames(String prefix) throws IOException {
    try {
      return S3Versions.listVersions(client, bucket, keyPrefix + prefix).stream()
          .map(version -> version.key().substring(keyPrefix.length()))
          .toList();
    } catch (SdkException e) {
      throw createFailure("list versions under", prefix, e);
    }
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public OptionalLong estimateClockMillis() {
    return clock.estimateMillis();
  }

  @Override
  public boolean isThrottled() {
    return retryStrategy.isThrottled();
  }

  @Override
  public void close() {
    client.close();
  }

  private PutObjectRequest.Builder describePut(String name) {
    return PutObjectRequest.builder().key(keyPrefix + name);
  }

  private GetObjectRequest.Builder describeGet(String name) {
    return GetObjectRequest.builder().bucket(bucket).key(keyPrefix + name);
  }

  private static boolean hasStatus(SdkException failure, int statusCode) {
    return failure instanceof S3Exception response && response.statusCode() == statusCode;
  }

  /** Throws 53100 instead if the store is full and no earlier attempt can have taken effect. */
  private IOException createFailure(String action, String name, SdkException cause) {
    String message =
        "could not %s s3://%s/%s%s: %s"
            .formatted(action, bucket, keyPrefix, name, cause.getMessage());
    if (hasStatus(cause, INSUFFICIENT_STORAGE) && Objects.equals(cause.numAttempts(), 1)) {
      throw new WharfException(SqlState.DISK_FULL, message, cause);
    }
    return new IOException(message, cause);
  }
}
