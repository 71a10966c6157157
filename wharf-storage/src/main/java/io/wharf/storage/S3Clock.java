package io.wharf.storage;

import java.time.format.DateTimeParseException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.utils.DateUtils;

/** Follows the service's clock by the {@code Date} headers of its responses. Thread-safe. */
final class S3Clock implements ExecutionInterceptor {
  private record Reading(String date, long receivedNanos) {}

  /** Null until a response has the header. */
  private volatile @Nullable Reading lastReading;

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    context
        .httpResponse()
        .firstMatchingHeader("Date")
        .ifPresent(date -> lastReading = new Reading(date, System.nanoTime()));
  }

  /** Returns no time unless the last header was valid. */
  OptionalLong estimateMillis() {
    Reading reading = lastReading;
    try {
      return reading == null
          ? OptionalLong.empty()
          : OptionalLong.of(
              DateUtils.parseRfc1123Date(reading.date()).toEpochMilli()
                  + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - reading.receivedNanos()));
    } catch (DateTimeParseException _) {
      return OptionalLong.empty();
    }
  }
}
