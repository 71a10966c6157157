package io.wharf.protocol.store;

import io.wharf.rpc.Request;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call to the object store, from a node that cannot reach the store itself. */
public record RelayStoreCall(
    Operation operation, String name, long offset, int length, byte[] content)
    implements Request<RelayStoreCall.StoreReply> {
  /**
   * The result of any call. {@code content} is null for an absent object, and where a call returns
   * none.
   */
  public record StoreReply(byte @Nullable [] content, List<ObjectInfo> objects, boolean created) {
    static StoreReply of(byte @Nullable [] content) {
      return new StoreReply(content, List.of(), false);
    }
  }

  public enum Operation {
    GET,
    GET_RANGE,
    LIST,
    /** {@code content} is the start name, in UTF-8. */
    LIST_AFTER,
    PUT,
    PUT_IF_ABSENT
  }

  public StoreReply execute(ObjectStore store) {
    try {
      return switch (operation) {
        case GET -> StoreReply.of(store.get(name));
        case GET_RANGE -> StoreReply.of(store.getRange(name, offset, length));
        case LIST -> new StoreReply(null, store.list(name), false);
        case LIST_AFTER ->
            new StoreReply(
                null, store.listAfter(name, new String(content, StandardCharsets.UTF_8)), false);
        case PUT_IF_ABSENT -> new StoreReply(null, List.of(), store.putIfAbsent(name, content));
        case PUT -> {
          store.put(name, List.of(ByteBuffer.wrap(content)));
          yield StoreReply.of(null);
        }
      };
    } catch (NoSuchFileException e) {
      if (operation == Operation.GET_RANGE) {
        return StoreReply.of(null);
      }
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
