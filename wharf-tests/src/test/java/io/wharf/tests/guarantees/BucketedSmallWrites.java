package io.wharf.tests.guarantees;

import io.wharf.tuning.FastPath;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes every write divide its rows into buckets, so that small tables test bucketed files. */
public final class BucketedSmallWrites implements BeforeEachCallback, AfterEachCallback {
  @Override
  public void beforeEach(ExtensionContext context) {
    FastPath.BUCKETED_FILE.setThreshold(1);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    FastPath.BUCKETED_FILE.setThreshold(FastPath.BUCKETED_FILE.getDefaultThreshold());
  }
}
