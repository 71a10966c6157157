package io.wharf.storage;

import java.io.IOException;
import java.net.URI;
/** Opens object stores by URI. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Opens {@code file:///directory}, a plain path, or {@code s3://bucket/prefix}. */
  public static ObjectStore open(URI uri, S3Options options) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** The start-up check: fails unless {@code store} honours put-if-absent. */
  public static void verifyPutIfAbsent(ObjectStore store) throws IOException {
    throw new UnsupportedOperationException();
  }
}
