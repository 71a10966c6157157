package io.wharf.exec.pipeline;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh {@link PlanFixture}. */
public abstract class OperatorTestBase {
  protected PlanFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path spillDirectory) {
    fixture = new PlanFixture(spillDirectory);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }
}
