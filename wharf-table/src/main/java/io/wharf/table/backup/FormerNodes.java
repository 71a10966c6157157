package io.wharf.table.backup;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The registered local directories of the cluster that served a backup's warehouse. If that cluster
 * goes on to serve the restored one, purges must wait for its absent nodes too. Any other cluster
 * ignores them, as it does the original store.
 */
public final class FormerNodes {
  private static final String PREFIX = "nodes/";
  private static final String SUFFIX = ".former";

  /** A cluster's directory, which may be the store's too, has other files under the prefix. */
  private static final Pattern REGISTRATION_NAME = Pattern.compile(PREFIX + "[^/]+_[0-9a-f-]{36}");

  private FormerNodes() {}

  /** Replaces the former nodes of {@code target} by the nodes of a warehouse or a backup. */
  static void copyNodes(ObjectStore source, ObjectStore target) throws IOException {
    // In this order, a stalled run deletes no node that a newer run has added.
    List<String> storedNames = listRegistrations(target, SUFFIX);
    List<String> names =
        listRegistrations(
            source, StoreContent.identify(source) == StoreContent.WAREHOUSE ? "" : SUFFIX);
    StoreContent.createEnvironment(target)
        .runInParallel(
            names.stream().filter(name -> !storedNames.contains(name)).toList(),
            name -> target.put(name + SUFFIX, List.of()));
    for (String name : storedNames) {
      if (!names.contains(name)) {
        target.delete(name + SUFFIX);
      }
    }
  }

  /** Registers all former nodes if {@code registrationName} is that of one. */
  public static void registerClusterOf(ObjectStore store, String registrationName)
      throws IOException {
    if (store.get(registrationName + SUFFIX) == null) {
      return;
    }
    for (String name : listRegistrations(store, SUFFIX)) {
      store.put(name, List.of());
      if (!name.equals(registrationName)) {
        store.delete(name + SUFFIX);
      }
    }
    // An interrupted call is repeated at the next start.
    store.delete(registrationName + SUFFIX);
  }

  /** Returns the names without their {@code suffix}. */
  private static List<String> listRegistrations(ObjectStore store, String suffix)
      throws IOException {
    return store.list(PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(name -> name.endsWith(suffix))
        .map(name -> name.substring(0, name.length() - suffix.length()))
        .filter(REGISTRATION_NAME.asMatchPredicate())
        .toList();
  }
}
