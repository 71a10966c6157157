package io.wharf.coordinator.erasure;

import io.wharf.table.Environment.StoreFunction;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for each original once in one pass over the tables, since all of them wait for the
 * originals of dropped tables. Not thread-safe.
 */
final class AbsenceCheck {
  private final StoreFunction<List<String>, List<String>> absentLocationLister;
  private final Set<String> checkedLocations = new HashSet<>();
  private final Set<String> absentLocations = new HashSet<>();

  AbsenceCheck(StoreFunction<List<String>, List<String>> absentLocationLister) {
    this.absentLocationLister = absentLocationLister;
  }

  List<String> selectAbsent(List<String> locations) throws IOException {
    List<String> unchecked =
        locations.stream().filter(location -> !checkedLocations.contains(location)).toList();
    absentLocations.addAll(absentLocationLister.apply(unchecked));
    checkedLocations.addAll(unchecked);
    return locations.stream().filter(absentLocations::contains).toList();
  }
}
