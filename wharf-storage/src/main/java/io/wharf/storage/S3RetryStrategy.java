package io.wharf.storage;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.RetryableException;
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
 * Retries a request that the service throttles, fails or answers incompletely until a timeout, with
 * exponential backoff and full jitter. S3 throttles a prefix until it has repartitioned it, which
 * outlasts any small attempt count. Failed connections are retried during the first seconds of an
 * outage, which a restart of the service needs. Other failures keep the SDK's default strategy.
 * Thread-safe.
 *
 * <p>An outage has one deadline for all requests, so a caller that repeats a call does not wait
 * again.
 */
final class S3RetryStrategy implements RetryStrategy {
  private static final Set<Integer> THROTTLING_STATUS_CODES = Set.of(429, 503);
  private static final Set<Integer> SERVER_ERROR_STATUS_CODES = Set.of(500, 502, 504);

  /** S3 can also send these errors in the body of a reply with status 200. */
  private static final Map<String, Integer> STATUS_CODES_BY_ERROR =
      Map.of("InternalError", 500, "ServiceUnavailable", 503, "SlowDown", 503);

  private static final Duration MAX_DELAY = Duration.ofSeconds(2);
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(20), MAX_DELAY);

  private static final Duration MAX_OUTAGE_TIMEOUT = Duration.ofSeconds(10);
  private static final BackoffStrategy CONNECTION_BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(20), Duration.ofMillis(400));

  /** After an outage's deadline, these still pass the closed connections of the pool. */
  private static final int MIN_CONNECTION_ATTEMPTS = 3;

  /** Failed connections without a reply between them. */
  private record Outage(long startNanos, long lastFailureNanos) {}

  /** {@code replyNanos} is the time of the request's last reply, or else of its start. */
  private record Token(RetryToken defaultToken, long startNanos, int attempt, long replyNanos)
      implements RetryToken {}

  private final RetryStrategy defaultStrategy = AwsRetryStrategy.defaultRetryStrategy();
  private final Duration timeout;
  private volatile long throttledUntilNanos = System.nanoTime();

  /** Null after a reply. */
  private volatile @Nullable Outage outage;

  S3RetryStrategy(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns whether a throttled request may still be waiting for the reply to its retry. */
  boolean isThrottled() {
    return throttledUntilNanos - System.nanoTime() > 0;
  }

  static boolean isTransientError(@Nullable String errorCode) {
    return errorCode != null && STATUS_CODES_BY_ERROR.containsKey(errorCode);
  }

  /** Waits for the backoff after {@code attempt}, or returns false if the timeout has expired. */
  boolean awaitRetry(long startNanos, int attempt) {
    if (System.nanoTime() - startNanos >= timeout.toNanos()) {
      return false;
    }
    sleepUnlessCanceled(BACKOFF.computeDelay(attempt + 1));
    return true;
  }

  @Override
  public AcquireInitialTokenResponse acquireInitialToken(AcquireInitialTokenRequest request) {
    AcquireInitialTokenResponse response = defaultStrategy.acquireInitialToken(request);
    long nowNanos = System.nanoTime();
    return AcquireInitialTokenResponse.create(
        new Token(response.token(), nowNanos, 1, nowNanos), response.delay());
  }

  @Override
  public RefreshRetryTokenResponse refreshRetryToken(RefreshRetryTokenRequest request) {
    Token token = (Token) request.token();
    int statusCode = getStatusCode(request.failure());
    if (statusCode != 0) {
      outage = null;
    } else if (hasIoCause(request.failure())) {
      if (!recordConnectionFailure(token) && token.attempt() >= MIN_CONNECTION_ATTEMPTS) {
        throw new TokenAcquisitionFailedException(
            "the service is unreachable", token, request.failure());
      }
      sleepUnlessCanceled(CONNECTION_BACKOFF.computeDelay(token.attempt() + 1));
      return createRetry(token, token.replyNanos());
    }
    if (THROTTLING_STATUS_CODES.contains(statusCode)) {
      throttledUntilNanos = System.nanoTime() + 2 * MAX_DELAY.toNanos();
    } else if (!SERVER_ERROR_STATUS_CODES.contains(statusCode)
        && !(request.failure() instanceof RetryableException)) {
      RefreshRetryTokenResponse response =
          defaultStrategy.refreshRetryToken(
              request.toBuilder().token(token.defaultToken()).build());
      return RefreshRetryTokenResponse.create(
          new Token(response.token(), token.startNanos(), token.attempt(), System.nanoTime()),
          response.delay());
    }
    if (!awaitRetry(token.startNanos(), token.attempt())) {
      throw new TokenAcquisitionFailedException(
          "the retry timeout of " + timeout + " has expired", token, request.failure());
    }
    return createRetry(token, System.nanoTime());
  }

  /** Returns the status that the reply's error stands for, or 0 if there was no reply. */
  private static int getStatusCode(Throwable failure) {
    if (failure instanceof AwsServiceException reply
        && reply.statusCode() == HttpURLConnection.HTTP_OK
        && reply.awsErrorDetails() != null) {
      return STATUS_CODES_BY_ERROR.getOrDefault(
          String.valueOf(reply.awsErrorDetails().errorCode()), reply.statusCode());
    }
    return failure instanceof SdkServiceException reply ? reply.statusCode() : 0;
  }

  private static boolean hasIoCause(@Nullable Throwable failure) {
    return failure != null && (failure instanceof IOException || hasIoCause(failure.getCause()));
  }

  /**
   * Returns whether the outage and the request are within the timeout. A long pause ends an outage.
   */
  private boolean recordConnectionFailure(Token token) {
    long nowNanos = System.nanoTime();
    long timeoutNanos = Math.min(timeout.toNanos(), MAX_OUTAGE_TIMEOUT.toNanos());
    Outage known = outage;
    long startNanos =
        known == null || nowNanos - known.lastFailureNanos() > timeout.toNanos()
            ? nowNanos
            : known.startNanos();
    outage = new Outage(startNanos, nowNanos);
    return Math.max(nowNanos - startNanos, nowNanos - token.replyNanos()) < timeoutNanos;
  }

  private static RefreshRetryTokenResponse createRetry(Token token, long replyNanos) {
    return RefreshRetryTokenResponse.create(
        new Token(token.defaultToken(), token.startNanos(), token.attempt() + 1, replyNanos),
        Duration.ZERO);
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
    outage = null;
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
