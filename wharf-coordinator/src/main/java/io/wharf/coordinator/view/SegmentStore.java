package io.wharf.coordinator.view;

import io.wharf.protocol.view.ViewMessages;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.MessageCodec;
import io.wharf.rpc.MessageSchema;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The objects of views. A chain is a base with all states in one snapshot, and then deltas, each
 * from the snapshot of its predecessor to a later one. No log entry names them, and any may be
 * deleted at any time: a reader uses the objects of a chain up to the first missing one.
 *
 * <p>Invariant: a chain holds no row that was removed before its base's snapshot.
 */
public final class SegmentStore {
  public static final String PREFIX = "views/";

  /** A writer or reader holds an object's states as pages, as a message, and as its content. */
  static final int COPY_COUNT = 3;

  /** Raise it when the states of an aggregate or the result of a function change. */
  private static final int STATE_VERSION = 1;

  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          PREFIX
              + "(\\d{1,19}(?:_\\d{1,19})*)-([0-9a-f]{32})-(\\d{1,18})-([0-9a-f]{16})-(\\d{1,9})\\.(declared|automatic|literal)");

  /** Where a view's definition came from. Its suffix is the constant's name in lower case. */
  enum Origin {
    DECLARED,
    AUTOMATIC,
    /** Automatic, with constants of a query. */
    LITERAL;

    static Origin of(View view) {
      return view.isDeclared() ? DECLARED : view.hasQueryLiterals() ? LITERAL : AUTOMATIC;
    }
  }

  /** {@code id} is random, so only the coordinator that wrote the base extends a chain. */
  record Chain(List<Long> tableIds, String digest, long baseSequence, long id, Origin origin) {
    String getObjectName(int index) {
      return "%s%s-%s-%d-%s-%d.%s"
          .formatted(
              PREFIX,
              tableIds.stream().map(String::valueOf).collect(Collectors.joining("_")),
              digest,
              baseSequence,
              HexFormat.of().toHexDigits(id),
              index,
              origin.name().toLowerCase(Locale.ROOT));
    }

    /** Returns whether the chain may hold rows of a dropped table, or of a purge that has begun. */
    boolean isObsolete(Snapshot snapshot) {
      return tableIds.stream()
          .anyMatch(
              tableId ->
                  (snapshot.findTable(tableId) == null && baseSequence <= snapshot.getSequence())
                      || snapshot.getErasures(tableId).stream()
                          .anyMatch(
                              batch ->
                                  batch.state() != ErasureBatch.State.OPEN
                                      && baseSequence < batch.lastSequence()));
    }
  }

  private SegmentStore() {}

  /**
   * Deletes the chains that may hold purged values, and returns whether there were any.
   *
   * @param purgedTableIds the tables whose purge is being completed, after the nodes have dropped
   *     their views with the constants of queries
   */
  public static boolean deletePurgedChains(
      ObjectStore store, Snapshot snapshot, Set<Long> purgedTableIds) throws IOException {
    return deleteChains(
        store,
        chain ->
            chain.isObsolete(snapshot)
                || (chain.origin == Origin.LITERAL
                    && !Collections.disjoint(chain.tableIds, purgedTableIds)));
  }

  /**
   * Returns by object name the newest snapshot that the object's chain describes. A chain names its
   * snapshots only by sequence, so it must not outlive their log entries.
   */
  public static Map<String, Long> listLastSequences(ObjectStore store) throws IOException {
    Map<String, Long> sequences = new ConcurrentHashMap<>();
    Environment.createSystem(store, Thread::startVirtualThread)
        .runInParallel(
            List.copyOf(listChains(store).entrySet()),
            chain -> {
              long sequence = readLastSequence(store, chain.getKey(), chain.getValue());
              chain
                  .getValue()
                  .forEach(index -> sequences.put(chain.getKey().getObjectName(index), sequence));
            });
    return sequences;
  }

  private static long readLastSequence(ObjectStore store, Chain chain, List<Integer> indexes)
      throws IOException {
    for (int index = Collections.max(indexes); index > 0; index--) {
      ViewMessages.StoredSegment delta = readObject(store, chain, index);
      if (delta != null) {
        return delta.sequence();
      }
    }
    return chain.baseSequence;
  }

  /** Another warehouse, or a build that may compute other states, gets another digest. */
  static String computeDigest(ViewShape shape, ViewPartitioning partitioning, Snapshot snapshot) {
    String digest =
        DigestBuilder.computeDigest(
            snapshot.getWarehouseId().toString(),
            STATE_VERSION + " " + MessageSchema.computeHash(ViewMessages.StoredSegment.class),
            partitioning.fields.toString(),
            HexFormat.of().formatHex(MessageCodec.encode(shape)));
    return HexFormat.of().formatHex(Base64.getDecoder().decode(digest));
  }

  /** Returns the indexes of each chain's objects. */
  static Map<Chain, List<Integer>> listChains(ObjectStore store) throws IOException {
    Map<Chain, List<Integer>> chains = new HashMap<>();
    for (ObjectStore.ObjectInfo object : store.list(PREFIX)) {
      Matcher name = NAME_PATTERN.matcher(object.name());
      if (name.matches()) {
        Chain chain =
            new Chain(
                Pattern.compile("_")
                    .splitAsStream(name.group(1))
                    .map(Long::parseUnsignedLong)
                    .toList(),
                name.group(2),
                Long.parseLong(name.group(3)),
                HexFormat.fromHexDigitsToLong(name.group(4)),
                Origin.valueOf(name.group(6).toUpperCase(Locale.ROOT)));
        chains.computeIfAbsent(chain, _ -> new ArrayList<>()).add(Integer.parseInt(name.group(5)));
      }
    }
    return chains;
  }

  static boolean deleteChains(ObjectStore store, Predicate<Chain> filter) throws IOException {
    List<String> names = new ArrayList<>();
    listChains(store)
        .forEach(
            (chain, indexes) -> {
              if (filter.test(chain)) {
                indexes.forEach(index -> names.add(chain.getObjectName(index)));
              }
            });
    store.deleteAll(names);
    return !names.isEmpty();
  }

  /** Writes the schema hash, the message, and a CRC-32C of both. */
  static void writeObject(
      ObjectStore store, Chain chain, int index, ViewMessages.StoredSegment segment)
      throws IOException {
    byte[] message = MessageCodec.encode(segment);
    ByteBuffer content =
        ByteBuffer.allocate(message.length + 2 * Integer.BYTES)
            .putInt(MessageSchema.computeHash(ViewMessages.StoredSegment.class))
            .put(message);
    content.putInt(computeChecksum(content.array()));
    store.put(chain.getObjectName(index), List.of(content.flip()));
  }

  /** Returns null if the object is absent, damaged, or of a build with other messages. */
  static ViewMessages.@Nullable StoredSegment readObject(ObjectStore store, Chain chain, int index)
      throws IOException {
    byte[] content = store.get(chain.getObjectName(index));
    return content == null
            || content.length < 2 * Integer.BYTES
            || ByteBuffer.wrap(content).getInt()
                != MessageSchema.computeHash(ViewMessages.StoredSegment.class)
            || ByteBuffer.wrap(content).getInt(content.length - Integer.BYTES)
                != computeChecksum(content)
        ? null
        : MessageCodec.decode(
            Arrays.copyOfRange(content, Integer.BYTES, content.length - Integer.BYTES),
            ViewMessages.StoredSegment.class);
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
