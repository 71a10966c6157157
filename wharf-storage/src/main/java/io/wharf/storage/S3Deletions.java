package io.wharf.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Deletes any number of keys with DeleteObjects, whose status is 200 even if every key fails. */
record S3Deletions(S3Client client, String bucket, S3RetryStrategy retryStrategy) {
  /**
   * A refused key does not stop later batches. A failed request does, because in an outage each of
   * them would wait for its timeout.
   */
  void deleteKeys(List<String> keys) throws IOException {
    List<S3Error> refusals = new ArrayList<>();
    // S3 counts each key against its prefix's write rate, so the batches run one at a time.
    for (List<String> batch :
        keys.stream().gather(Gatherers.windowFixed(ObjectStore.MAX_DELETION_COUNT)).toList()) {
      deleteBatch(batch, refusals);
    }
    if (!refusals.isEmpty()) {
      throw createFailure(refusals);
    }
  }

  /** Repeats the keys that fail with a transient error, and adds the others to {@code refusals}. */
  private void deleteBatch(List<String> batch, List<S3Error> refusals) throws IOException {
    long startNanos = System.nanoTime();
    List<String> pendingKeys = new ArrayList<>(batch);
    for (int attempt = 1; !pendingKeys.isEmpty(); attempt++) {
      DeleteObjectsResponse response = sendRequest(pendingKeys);
      List<S3Error> transientErrors = new ArrayList<>();
      Set<String> settledKeys = new HashSet<>();
      response.deleted().forEach(object -> settledKeys.add(object.key()));
      for (S3Error error : response.errors()) {
        if (S3RetryStrategy.isTransientError(error.code())) {
          transientErrors.add(error);
        } else {
          refusals.add(error);
          settledKeys.add(error.key());
        }
      }
      if (transientErrors.isEmpty()) {
        return;
      }
      if (!retryStrategy.awaitRetry(startNanos, attempt)) {
        throw createFailure(transientErrors);
      }
      pendingKeys.removeAll(settledKeys);
    }
  }

  private DeleteObjectsResponse sendRequest(List<String> keys) {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    return client.deleteObjects(
        request -> request.bucket(bucket).delete(deletion -> deletion.objects(objects)));
  }

  private IOException createFailure(List<S3Error> errors) {
    S3Error first = errors.getFirst();
    return new IOException(
        "could not delete %d objects, such as s3://%s/%s: %s: %s"
            .formatted(errors.size(), bucket, first.key(), first.code(), first.message()));
  }
}
