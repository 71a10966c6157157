package io.wharf.storage;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * How to reach an S3 service.
 *
 * @param endpoint null for Amazon's endpoint of the region
 * @param region null for the AWS SDK's default, such as {@code AWS_REGION}
 * @param pathStyle whether the bucket is in the path instead of the host name
 * @param credentials null for the AWS SDK's default, such as {@code AWS_ACCESS_KEY_ID}
 */
public record S3Options(
    @Nullable URI endpoint,
    @Nullable String region,
    boolean pathStyle,
    @Nullable AwsCredentialsProvider credentials) {
  public static final S3Options DEFAULT = new S3Options(null, null, false, null);
}
