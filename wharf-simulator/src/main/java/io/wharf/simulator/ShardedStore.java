package io.wharf.simulator;

import static java.util.stream.Collectors.groupingBy;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One name space over several stores. A name's hash picks its only shard, so put-if-absent stays
 * atomic.
 */
record ShardedStore(List<ObjectStore> shards) implements ObjectStore {
  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    getShard(name).put(name, parts);
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    return getShard(name).replaceIfEqual(name, expected, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return getShard(name).putIfAbsent(name, content);
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    return getShard(name).get(name);
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    getShard(name).readRange(name, offset, length, target);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return listAfter(prefix, "");
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    callConcurrently(shards, shard -> shard.listAfter(prefix, startName)).forEach(objects::addAll);
    objects.sort(Comparator.comparing(ObjectInfo::name));
    return objects;
  }

  @Override
  public void delete(String name) throws IOException {
    getShard(name).delete(name);
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    List<Integer> _ =
        callConcurrently(
            names.stream().collect(groupingBy(name -> getShardIndex(name, shards.size()))).values(),
            group -> {
              getShard(group.getFirst()).deleteAll(group);
              return group.size();
            });
  }

  @Override
  public void close() {
    shards.forEach(ObjectStore::close);
  }

  private interface ShardCall<T, R> {
    R call(T argument) throws IOException;
  }

  /** A request for all shards takes one round trip, as it does in a real store. */
  private static <T, R> List<R> callConcurrently(Collection<T> arguments, ShardCall<T, R> call)
      throws IOException {
    try {
      return arguments.stream()
          .gather(
              Gatherers.<T, R>mapConcurrent(
                  Math.max(1, arguments.size()),
                  argument -> {
                    try {
                      return call.call(argument);
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                  }))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private ObjectStore getShard(String name) {
    return shards.get(getShardIndex(name, shards.size()));
  }

  static int getShardIndex(String name, int shardCount) {
    return Math.floorMod(name.hashCode(), shardCount);
  }
}
