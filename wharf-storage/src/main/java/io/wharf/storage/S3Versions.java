package io.wharf.storage;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The object versions of an S3 bucket. */
final class S3Versions {
  private static final int NOT_IMPLEMENTED = 501;
  private static final int CONCURRENT_DELETES = 32;

  private S3Versions() {}

  /** Keeps the delete markers, which have no content, so no deleted object can reappear. */
  static void deleteNoncurrent(
      S3Client client, String bucket, String keyPrefix, Predicate<String> keyFilter) {
    // A page continues from the last version of the one before, so the listing ends first.
    var _ =
        streamVersions(client, bucket, keyPrefix)
            .filter(version -> !version.isLatest() && keyFilter.test(version.key()))
            .toList()
            .stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_DELETES,
                    version ->
                        client.deleteObject(
                            request ->
                                request
                                    .bucket(bucket)
                                    .key(version.key())
                                    .versionId(version.versionId()))))
            .count();
  }

  /** Returns an empty list if the bucket has never had versioning. */
  static List<ObjectVersion> listVersions(S3Client client, String bucket, String keyPrefix) {
    return streamVersions(client, bucket, keyPrefix).toList();
  }

  private static Stream<ObjectVersion> streamVersions(
      S3Client client, String bucket, String keyPrefix) {
    return hasVersions(client, bucket)
        ? client
            .listObjectVersionsPaginator(
                request ->
                    request
                        .bucket(bucket)
                        .prefix(keyPrefix)
                        .encodingType(S3ObjectStore.KEY_ENCODING))
            .versions()
            .stream()
        : Stream.empty();
  }

  /** A bucket whose versioning is suspended still has its earlier versions. */
  private static boolean hasVersions(S3Client client, String bucket) {
    try {
      return client.getBucketVersioning(request -> request.bucket(bucket)).status() != null;
    } catch (S3Exception e) {
      if (e.statusCode() == NOT_IMPLEMENTED) {
        return false;
      }
      throw e;
    }
  }
}
