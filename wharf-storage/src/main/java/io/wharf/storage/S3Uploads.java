package io.wharf.storage;

import io.wharf.error.CancellationScope;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends objects to a bucket, large ones in concurrent parts.
 *
 * <p>Invariant: every body carries its CRC-32C, so the service stores no bytes that changed in
 * transit, and no thread reads the caller's buffers after a call has returned.
 */
record S3Uploads(S3Client client, String bucket) {
  private static final int PART_BYTES = 16 << 20;
  private static final int CONCURRENT_PARTS = 4;
  private static final int MAX_UPLOAD_ATTEMPTS = 8;
  private static final int NOT_FOUND = 404;

  void put(String key, List<ByteBuffer> buffers) {
    if (Ranges.computeSize(buffers) <= PART_BYTES) {
      putWhole(PutObjectRequest.builder().key(key), Ranges.concatenate(buffers));
    } else {
      putMultipart(key, Ranges.split(buffers, PART_BYTES), 1);
    }
  }

  /** {@code request} has the key, and any condition. */
  void putWhole(PutObjectRequest.Builder request, byte[] content) {
    client.putObject(
        request.bucket(bucket).checksumCRC32C(computeChecksum(content)).build(), toBody(content));
  }

  void abort(String key, String uploadId) {
    try {
      client.abortMultipartUpload(request -> request.bucket(bucket).key(key).uploadId(uploadId));
    } catch (NoSuchUploadException _) {
      // It has completed, or another node has aborted it.
    }
  }

  /** Returns the id of a new multipart upload. */
  String startUpload(String key) {
    return client
        .createMultipartUpload(
            request -> request.bucket(bucket).key(key).checksumAlgorithm(ChecksumAlgorithm.CRC32_C))
        .uploadId();
  }

  /** Sends {@code content} as the only part of an upload, and completes it. */
  void putSinglePart(String key, String uploadId, byte[] content) {
    completeUpload(key, uploadId, uploadPart(key, uploadId, 1, content));
  }

  private void completeUpload(String key, String uploadId, CompletedPart... parts) {
    client.completeMultipartUpload(
        request ->
            request
                .bucket(bucket)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }

  private void putMultipart(String key, List<List<ByteBuffer>> parts, int attempt) {
    String uploadId = startUpload(key);
    try {
      completeUpload(key, uploadId, uploadParts(key, uploadId, parts));
    } catch (RuntimeException e) {
      // ObjectStore.removeAbandonedWrites aborted the upload.
      if (e instanceof S3Exception reply
          && reply.statusCode() == NOT_FOUND
          && attempt < MAX_UPLOAD_ATTEMPTS) {
        putMultipart(key, parts, attempt + 1);
        return;
      }
      try {
        abort(key, uploadId);
      } catch (RuntimeException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  /** After a failure, starts no further part, and waits for the running ones. */
  private CompletedPart[] uploadParts(String key, String uploadId, List<List<ByteBuffer>> parts) {
    CompletedPart[] completed = new CompletedPart[parts.size()];
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable uploader =
        () -> {
          try {
            for (int index; (index = nextIndex.getAndIncrement()) < parts.size(); ) {
              completed[index] =
                  uploadPart(key, uploadId, index + 1, Ranges.concatenate(parts.get(index)));
            }
          } finally {
            nextIndex.set(parts.size());
          }
        };
    CompletableFuture<?>[] uploaders = new CompletableFuture<?>[CONCURRENT_PARTS];
    Arrays.setAll(
        uploaders, _ -> CompletableFuture.runAsync(uploader, CancellationScope::startThread));
    try {
      CompletableFuture.allOf(uploaders).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
    return completed;
  }

  private CompletedPart uploadPart(String key, String uploadId, int partNumber, byte[] content) {
    String checksum = computeChecksum(content);
    String entityTag =
        client
            .uploadPart(
                request ->
                    request
                        .bucket(bucket)
                        .key(key)
                        .uploadId(uploadId)
                        .partNumber(partNumber)
                        .checksumCRC32C(checksum),
                toBody(content))
            .eTag();
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(entityTag)
        .checksumCRC32C(checksum)
        .build();
  }

  /** Returns the base64 form of the big-endian CRC-32C. */
  private static String computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }

  /** Unlike {@code RequestBody.fromBytes}, this does not copy {@code content}. */
  private static RequestBody toBody(byte[] content) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
  }
}
