package io.wharf.table;

import java.lang.reflect.Proxy;
import java.util.Set;
import org.pcollections.PMap;

/** Counts the passes over a persistent map and over all maps that derive from it. */
public final class CountedIterations {
  private static final Set<String> PASSES = Set.of("values", "keySet", "entrySet", "forEach");

  private int passCount;

  public int getPassCount() {
    return passCount;
  }

  /** Returns {@code snapshot} with a counted map of tables. */
  public Snapshot wrapTables(Snapshot snapshot) {
    SnapshotEditor editor = new SnapshotEditor(snapshot);
    editor.tables = wrapMap(editor.tables);
    return editor.build();
  }

  @SuppressWarnings("unchecked")
  <K, V> PMap<K, V> wrapMap(PMap<K, V> map) {
    return (PMap<K, V>)
        Proxy.newProxyInstance(
            PMap.class.getClassLoader(),
            new Class<?>[] {PMap.class},
            (_, method, arguments) -> {
              passCount += PASSES.contains(method.getName()) ? 1 : 0;
              Object result = method.invoke(map, arguments);
              return method.getReturnType() == PMap.class ? wrapMap((PMap<K, V>) result) : result;
            });
  }
}
