package io.wharf.tests.differential;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The seeded source of every random choice of one run. */
public final class Choices {
  private final SplittableRandom random;
  private int nameCount;

  public Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  public int nextInt(int bound) {
    return random.nextInt(bound);
  }

  public boolean nextChance(int percent) {
    return random.nextInt(100) < percent;
  }

  public <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public String pickText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  /**
   * Returns the supplied text with a probability of {@code percent}, and otherwise an empty string.
   */
  public String generateOptional(int percent, Supplier<String> text) {
    return nextChance(percent) ? text.get() : "";
  }

  /** Returns 1 to {@code maxCount} elements. */
  public <T> List<T> generateList(int maxCount, Supplier<T> element) {
    return Stream.generate(element).limit(1 + random.nextInt(maxCount)).toList();
  }

  /** Favors integers, so that columns of different relations can often be compared. */
  public SqlType pickType() {
    return nextChance(35) ? SqlType.INTEGER : pickElement(List.of(SqlType.values()));
  }

  public String pickTimeZone() {
    return pickText(
        "America/New_York",
        "UTC",
        "CET",
        "Pacific/Apia",
        "Australia/Lord_Howe",
        "America/Havana",
        "Asia/Kathmandu");
  }

  public String createName(String prefix) {
    return prefix + nameCount++;
  }
}
