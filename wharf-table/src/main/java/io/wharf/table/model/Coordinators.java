package io.wharf.table.model;

import java.util.List;

/**
 * The addresses of the nodes that may acknowledge commits.
 *
 * @param proposed the next list, or empty if no change is in progress
 */
public record Coordinators(List<String> active, List<String> proposed) {
  public static final Coordinators NONE = new Coordinators(List.of(), List.of());
}
