package io.wharf.table.gc;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ForeignObjectsTest {
  @Test
  void collectsOnlyObjectsOfPublicationSeries() throws IOException {
    ObjectStore store = new MemoryObjectStore();
    Environment environment =
        Environment.createSteady(store, new SplittableRandom(1), () -> 0, Runnable::run);
    String ownName = PublicationLease.getSeriesPrefix(7, environment.createId()) + "manifest.avro";
    for (String name :
        List.of(
            ownName, "iceberg/tables/orders/data/0.parquet", "iceberg/tables/7/data/0.parquet")) {
      store.put(name, List.of());
    }

    List<ObjectStore.ObjectInfo> garbage = new ArrayList<>();
    Publications.adjustGarbage(
        CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES),
        List.of(OptionalLong.empty()),
        Snapshot.createEmpty(environment.createId()),
        garbage);

    assertThat(garbage).map(ObjectStore.ObjectInfo::name).containsExactly(ownName);
  }
}
