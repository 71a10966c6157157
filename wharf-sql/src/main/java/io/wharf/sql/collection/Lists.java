package io.wharf.sql.collection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Builds new lists without the fixed cost of a stream, which every statement would pay. */
public final class Lists {
  private Lists() {}

  public static <T, R> List<R> mapAll(List<? extends T> elements, Function<T, R> mapper) {
    List<R> mapped = new ArrayList<>(elements.size());
    for (T element : elements) {
      mapped.add(mapper.apply(element));
    }
    return mapped;
  }

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> elements = new ArrayList<>(first.size() + second.size());
    elements.addAll(first);
    elements.addAll(second);
    return elements;
  }
}
