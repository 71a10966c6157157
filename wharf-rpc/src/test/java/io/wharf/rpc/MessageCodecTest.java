package io.wharf.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private sealed interface Tree {}

  private sealed interface Leaf extends Tree {}

  private record Empty() implements Leaf {}

  private record Numbers(long integer, double real, @Nullable Integer boxed, boolean flag)
      implements Leaf {}

  private record Blocks(byte[] bytes, int[] integers, long[] longs) implements Leaf {}

  private record Branch(
      List<@Nullable Tree> children, Map<Long, String> labels, Set<TimeUnit> units)
      implements Tree {}

  private record Message(UUID id, ZoneId zone, Tree tree) {}

  private record Unsupported(Path path) {}

  @Test
  void decodesWhatItEncoded() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 200; count++) {
      Message message =
          new Message(
              new UUID(random.nextLong(), random.nextLong()),
              ZoneId.of("Pacific/Apia"),
              generateTree(random, 3));

      assertThat(MessageCodec.decode(MessageCodec.encode(message), Message.class))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .withEqualsForType(Objects::equals, Double.class)
          .withEqualsForType(Arrays::equals, byte[].class)
          .withEqualsForType(Arrays::equals, long[].class)
          .isEqualTo(message);
    }
  }

  @Test
  void refusesTruncatedAndExtendedMessages() {
    byte[] encoded =
        MessageCodec.encode(new Blocks(new byte[9], new int[] {1000}, new long[] {-1}));
    for (int length = 0; length < encoded.length + 2; length++) {
      byte[] changed = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> MessageCodec.decode(changed, Blocks.class))
            .isInstanceOfAny(IndexOutOfBoundsException.class, IllegalArgumentException.class);
      }
    }
  }

  @Test
  void namesUnsupportedType() {
    assertThatThrownBy(() -> MessageCodec.encode(new Unsupported(Path.of("a"))))
        .hasMessageContaining("java.nio.file.Path");
  }

  private static Tree generateTree(SplittableRandom random, int depth) {
    double[] reals = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, random.nextDouble()};
    long integer = random.nextBoolean() ? random.nextLong() >> random.nextInt(64) : Long.MIN_VALUE;
    return switch (random.nextInt(depth == 0 ? 3 : 6)) {
      case 0 -> new Empty();
      case 1 ->
          new Numbers(
              integer,
              reals[random.nextInt(reals.length)],
              random.nextBoolean() ? null : random.nextInt(),
              random.nextBoolean());
      case 2 -> {
        byte[] bytes = new byte[random.nextInt(600)];
        random.nextBytes(bytes);
        yield new Blocks(
            bytes,
            random.ints(random.nextInt(9)).toArray(),
            random.longs(2046 + random.nextInt(5)).toArray());
      }
      default -> {
        List<@Nullable Tree> children = new ArrayList<>();
        for (int count = random.nextInt(5); count > 0; count--) {
          children.add(random.nextInt(5) == 0 ? null : generateTree(random, depth - 1));
        }
        yield new Branch(
            children,
            new LinkedHashMap<>(Map.of(integer, "größe 📦")),
            new LinkedHashSet<>(List.of(TimeUnit.DAYS)));
      }
    };
  }
}
