package io.wharf.sql.plan;

import io.wharf.type.Type;

/** Numbers the variables of one statement. Not thread-safe. */
public final class VariableAllocator {
  private int nextId;

  public VariableAllocator(int firstId) {
    this.nextId = firstId;
  }

  public Variable allocate(String name, Type type) {
    return new Variable(nextId++, name, type);
  }

  public int getNextId() {
    return nextId;
  }
}
