package io.wharf.simulator;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Sends a node's requests straight to the server that holds the object, which otherwise passes
 * through a second server. A listing costs its server a request to each other one, so listings are
 * spread by their prefix. The AWS SDK loads it from this jar, and it acts only if the system
 * property {@code wharf.simulator.shards} has the servers' {@code --shards}.
 */
public final class ShardRouter implements ExecutionInterceptor {
  private final List<URI> shardUrls =
      Arrays.stream(System.getProperty("wharf.simulator.shards", "").split(","))
          .filter(url -> !url.isEmpty())
          .map(URI::create)
          .toList();

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    SdkHttpRequest request = context.httpRequest();
    Optional<String> key =
        context.request() instanceof ListObjectsV2Request listing
            ? Optional.ofNullable(listing.prefix())
            : context.request().getValueForField("Key", String.class);
    if (shardUrls.isEmpty() || key.isEmpty()) {
      return request;
    }
    String objectName =
        context.request().getValueForField("Bucket", String.class).orElseThrow() + "/" + key.get();
    URI url = shardUrls.get(ShardedStore.getShardIndex(objectName, shardUrls.size()));
    return request.toBuilder().host(url.getHost()).port(url.getPort()).build();
  }
}
