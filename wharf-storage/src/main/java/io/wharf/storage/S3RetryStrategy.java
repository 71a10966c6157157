package io.wharf.storage;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.AcquireInitialTokenResponse;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RecordSuccessRequest;
import software.amazon.awssdk.retries.api.RecordSuccessResponse;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * Retries a request that the service throttles or fails with a server error until a timeout, with
 * exponential backoff and full jitter. S3 throttles a prefix until it has repartitioned it, which
 * outlasts any small attempt count. Other failures keep the SDK's default strategy. Thread-safe.
 */
final class S3RetryStrategy implements RetryStrategy {
  private static final Set<Integer> THROTTLING_STATUS_CODES = Set.of(429, 503);
  private static final Set<Integer> SERVER_ERROR_STATUS_CODES = Set.of(500, 502, 504);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(20), MAX_DELAY);

  private record Token(RetryToken defaultToken, long startNanos, int attempt)
      implements RetryToken {}

  private final RetryStrategy defaultStrategy = AwsRetryStrategy.defaultRetryStrategy();
  private final Duration timeout;
  private volatile long throttledUntilNanos = System.nanoTime();

  S3RetryStrategy(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns whether a throttled request may still be waiting for the reply to its retry. */
  boolean isThrottled() {
    return throttledUntilNanos - System.nanoTime() > 0;
  }

  @Override
  public AcquireInitialTokenResponse acquireInitialToken(AcquireInitialTokenRequest request) {
    AcquireInitialTokenResponse response = defaultStrategy.acquireInitialToken(request);
    return AcquireInitialTokenResponse.create(
        new Token(response.token(), System.nanoTime(), 1), response.delay());
  }

  @Override
  public RefreshRetryTokenResponse refreshRetryToken(RefreshRetryTokenRequest request) {
    Token token = (Token) request.token();
    int statusCode =
        request.failure() instanceof SdkServiceException reply ? reply.statusCode() : 0;
    if (THROTTLING_STATUS_CODES.contains(statusCode)) {
      throttledUntilNanos = System.nanoTime() + 2 * MAX_DELAY.toNanos();
    } else if (!SERVER_ERROR_STATUS_CODES.contains(statusCode)) {
      RefreshRetryTokenResponse response =
          defaultStrategy.refreshRetryToken(
              request.toBuilder().token(token.defaultToken()).build());
      return RefreshRetryTokenResponse.create(
          new Token(response.token(), token.startNanos(), token.attempt()), response.delay());
    }
    if (System.nanoTime() - token.startNanos() >= timeout.toNanos()) {
      throw new TokenAcquisitionFailedException(
          "the retry timeout of " + timeout + " has expired", token, request.failure());
    }
    int attempt = token.attempt() + 1;
    sleepUnlessCanceled(BACKOFF.computeDelay(attempt));
    return RefreshRetryTokenResponse.create(
        new Token(token.defaultToken(), token.startNanos(), attempt), Duration.ZERO);
  }

  /** The SDK's own sleep would not notice that the calling task is canceled. */
  private static void sleepUnlessCanceled(Duration delay) {
    CancellationScope.throwIfCanceled();
    boolean _ =
        Completions.await(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS),
            CancellationScope::throwIfCanceled);
  }

  @Override
  public RecordSuccessResponse recordSuccess(RecordSuccessRequest request) {
    return defaultStrategy.recordSuccess(
        RecordSuccessRequest.create(((Token) request.token()).defaultToken()));
  }

  @Override
  public int maxAttempts() {
    return Integer.MAX_VALUE;
  }

  @Override
  public boolean useClientDefaults() {
    return false;
  }

  @Override
  public Builder<?, ?> toBuilder() {
    throw new UnsupportedOperationException("S3RetryStrategy has no builder");
  }
}
