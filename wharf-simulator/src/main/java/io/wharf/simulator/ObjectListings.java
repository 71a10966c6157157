package io.wharf.simulator;

import static io.wharf.simulator.S3Reply.formatElement;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Answers ListObjectsV2 in pages. A continuation token is a random id and the last key. The rest of
 * a listing is kept under its token, so that each page does not walk the directory again.
 * Thread-safe.
 */
final class ObjectListings {
  private static final int MAX_PAGE_KEYS = 1000;
  private static final int MAX_OPEN_LISTINGS = 32;

  private final ObjectStore store;
  private final LinkedHashMap<String, List<ObjectStore.ObjectInfo>> remaindersByToken =
      new LinkedHashMap<>();

  ObjectListings(ObjectStore store) {
    this.store = store;
  }

  /** {@code bucketPrefix} precedes each key in the store's names. */
  S3Reply listPage(S3Request request, String bucketPrefix) throws IOException {
    String token = request.parameters().get("continuation-token");
    List<ObjectStore.ObjectInfo> objects = token == null ? null : takeRemainder(token);
    if (objects == null) {
      String startKey =
          token == null
              ? request.parameters().getOrDefault("start-after", "")
              : token.substring(token.indexOf(':') + 1);
      objects =
          store.listAfter(
              bucketPrefix + request.parameters().getOrDefault("prefix", ""),
              bucketPrefix + startKey);
    }
    int pageSize = Math.min(objects.size(), MAX_PAGE_KEYS);
    boolean isTruncated = pageSize < objects.size();
    StringBuilder children = new StringBuilder(formatElement("IsTruncated", isTruncated));
    String key = "";
    for (ObjectStore.ObjectInfo object : objects.subList(0, pageSize)) {
      key = object.name().substring(bucketPrefix.length());
      children
          .append("<Contents>")
          .append(formatElement("Key", key))
          .append(formatElement("Size", object.size()))
          .append("</Contents>");
    }
    if (isTruncated) {
      String nextToken = UUID.randomUUID() + ":" + key;
      saveRemainder(nextToken, objects.subList(pageSize, objects.size()));
      children.append(formatElement("NextContinuationToken", nextToken));
    }
    return S3Reply.ofXml(200, "ListBucketResult", children);
  }

  /** Returns null after an eviction, a restart or a repeated request. */
  private synchronized @Nullable List<ObjectStore.ObjectInfo> takeRemainder(String token) {
    return remaindersByToken.remove(token);
  }

  private synchronized void saveRemainder(String token, List<ObjectStore.ObjectInfo> remainder) {
    remaindersByToken.put(token, remainder);
    if (remaindersByToken.size() > MAX_OPEN_LISTINGS) {
      remaindersByToken.pollFirstEntry();
    }
  }
}
