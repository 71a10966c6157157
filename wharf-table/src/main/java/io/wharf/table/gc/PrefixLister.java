package io.wharf.table.gc;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore.ObjectInfo;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Lists the prefixes of many tables, through their common parent if that takes fewer requests. No
 * prefix of a call may start with another.
 *
 * @param snapshot gives the estimated size of {@link ObjectNames#DATA_PREFIX}
 */
public record PrefixLister(Environment environment, Snapshot snapshot) {
  private static final int MAX_SEPARATE_PREFIX_COUNT = 4;

  /** A page has 1,000 objects, among them each file's index, vectors and predecessors. */
  private static final int FILES_PER_PAGE = 250;

  /** Returns a prefix for each of {@code scopes}, which is a table id, or empty for all tables. */
  static List<String> formatPrefixes(String parent, List<OptionalLong> scopes, String separator) {
    return scopes.stream()
        .map(scope -> scope.isPresent() ? parent + scope.getAsLong() + separator : parent)
        .toList();
  }

  public List<ObjectInfo> listObjects(String parent, List<String> prefixes) throws IOException {
    if (prefersParent(parent, prefixes)) {
      Predicate<String> filter = createFilter(prefixes);
      return environment.store().list(parent).stream()
          .filter(object -> filter.test(object.name()))
          .toList();
    }
    return environment.mapInParallel(prefixes, environment.store()::list).stream()
        .flatMap(List::stream)
        .toList();
  }

  public void deleteNoncurrentVersions(String parent, List<String> prefixes) throws IOException {
    if (prefersParent(parent, prefixes)) {
      environment.store().deleteNoncurrentVersions(parent, createFilter(prefixes));
    } else {
      environment.runAllInParallel(prefixes, environment.store()::deleteNoncurrentVersions);
    }
  }

  private boolean prefersParent(String parent, List<String> prefixes) {
    return prefixes.size() > MAX_SEPARATE_PREFIX_COUNT
        && (!parent.equals(ObjectNames.DATA_PREFIX)
            || prefixes.size()
                > snapshot.getTables().stream().mapToLong(TableState::getFileCount).sum()
                    / FILES_PER_PAGE);
  }

  private static Predicate<String> createFilter(List<String> prefixes) {
    TreeSet<String> sortedPrefixes = new TreeSet<>(prefixes);
    return name -> {
      String prefix = sortedPrefixes.floor(name);
      return prefix != null && name.startsWith(prefix);
    };
  }
}
