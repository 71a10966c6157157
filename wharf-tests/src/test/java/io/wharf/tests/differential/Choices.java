package io.wharf.tests.differential;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The seeded source of every random choice of one run. */
final class Choices {
  private final SplittableRandom random;
  private int nameCount;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  int nextInt(int bound) {
    return random.nextInt(bound);
  }

  boolean nextChance(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  String pickText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  /**
   * Returns the supplied text with a probability of {@code percent}, and otherwise an empty string.
   */
  String generateOptional(int percent, Supplier<String> text) {
    return nextChance(percent) ? text.get() : "";
  }

  /** Returns 1 to {@code maxCount} elements. */
  <T> List<T> generateList(int maxCount, Supplier<T> element) {
    return Stream.generate(element).limit(1 + random.nextInt(maxCount)).toList();
  }

  /** Favors integers, so that columns of different relations can often be compared. */
  SqlType pickType() {
    return nextChance(35) ? SqlType.INTEGER : pickElement(List.of(SqlType.values()));
  }

  String createName(String prefix) {
    return prefix + nameCount++;
  }
}
