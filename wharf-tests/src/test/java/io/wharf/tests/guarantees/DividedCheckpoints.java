package io.wharf.tests.guarantees;

import io.wharf.tuning.FastPath;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes checkpoints store the files of every table in parts, a few files in each. */
final class DividedCheckpoints implements BeforeEachCallback, AfterEachCallback {
  @Override
  public void beforeEach(ExtensionContext context) {
    FastPath.CHECKPOINT_PART.setThreshold(128);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    FastPath.CHECKPOINT_PART.disable();
  }
}
