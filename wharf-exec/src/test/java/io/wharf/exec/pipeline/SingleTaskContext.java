package io.wharf.exec.pipeline;

import io.wharf.memory.MemoryPool;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.text.DateOrder;
import io.wharf.vector.BatchSource;
import java.nio.file.Path;
import java.time.ZoneOffset;

/** The only task of a stage, in UTC. It opens no source, does not spill and is never canceled. */
public class SingleTaskContext implements TaskContext {
  private final MemoryPool memoryPool;

  public SingleTaskContext(MemoryPool memoryPool) {
    this.memoryPool = memoryPool;
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0);
  }

  @Override
  public BatchSource openSource(PlanNode leaf) {
    throw new AssertionError("the task must not open a source");
  }

  @Override
  public int getTaskIndex() {
    return 0;
  }

  @Override
  public int getTaskCount() {
    return 1;
  }

  @Override
  public MemoryPool getMemoryPool() {
    return memoryPool;
  }

  @Override
  public Path getSpillDirectory() {
    throw new AssertionError("the task must not spill");
  }

  @Override
  public void checkCanceled() {}
}
