package io.wharf.storage;

import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Makes the SDK repeat a request whose response is incomplete. The HTTP client takes a connection
 * that closes within the headers for a response without a body, and the SDK parses that as a result
 * without fields.
 */
final class S3ResponseValidator implements ExecutionInterceptor {
  /**
   * MinIO closes the connection after 412 without saying so. In the pool, it would fail the next
   * request, so it is aborted. No caller needs the body of that status.
   */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    if (context.httpResponse().statusCode() == HttpURLConnection.HTTP_PRECON_FAILED
        && context.responseBody().orElse(null) instanceof Abortable body) {
      body.abort();
      return Optional.of(InputStream.nullInputStream());
    }
    return context.responseBody();
  }

  /** With a length or chunks, the HTTP client detects a truncated body. */
  @Override
  public void beforeUnmarshalling(
      Context.BeforeUnmarshalling context, ExecutionAttributes attributes) {
    SdkHttpResponse response = context.httpResponse();
    if (response.isSuccessful()
        && response.statusCode() != HttpURLConnection.HTTP_NO_CONTENT
        && response.firstMatchingHeader("Content-Length").isEmpty()
        && response
            .firstMatchingHeader("Transfer-Encoding")
            .filter("chunked"::equalsIgnoreCase)
            .isEmpty()) {
      throw RetryableException.create("the response has neither Content-Length nor chunks");
    }
  }

  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    if (!hasRequiredFields(context.response())) {
      throw RetryableException.create("the response lacks a required field");
    }
  }

  private static boolean hasRequiredFields(SdkResponse response) {
    return switch (response) {
      case ListObjectsV2Response page ->
          isCompletePage(page.isTruncated(), page.nextContinuationToken());
      case ListObjectVersionsResponse page ->
          isCompletePage(page.isTruncated(), page.nextKeyMarker());
      case ListMultipartUploadsResponse page ->
          isCompletePage(page.isTruncated(), page.nextKeyMarker());
      case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
      case UploadPartResponse part -> part.eTag() != null;
      case CompleteMultipartUploadResponse upload -> upload.eTag() != null;
      case CopyObjectResponse copy ->
          copy.copyObjectResult() != null && copy.copyObjectResult().eTag() != null;
      case DeleteObjectsResponse deletion -> deletion.hasDeleted() || deletion.hasErrors();
      default -> true;
    };
  }

  private static boolean isCompletePage(@Nullable Boolean isTruncated, @Nullable String nextToken) {
    return isTruncated != null && (!isTruncated || (nextToken != null && !nextToken.isEmpty()));
  }
}
