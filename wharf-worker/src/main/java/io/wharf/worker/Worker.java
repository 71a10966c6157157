package io.wharf.worker;

import io.wharf.rpc.Membership;
import io.wharf.rpc.PeriodicTask;
import java.io.IOException;

/** A worker process's services. A worker holds no durable state and reads no log. */
public final class Worker implements AutoCloseable {
  private final Node node;
  private final PeriodicTask announcements;

  private Worker(Node node, PeriodicTask announcements) {
    this.node = node;
    this.announcements = announcements;
  }

  public static Worker start(NodeConfiguration configuration) throws IOException {
    return start(configuration, Node.open(configuration));
  }

  public static Worker start(NodeConfiguration configuration, Node node) {
    node.rpc().listen(configuration.bindAddress());
    return new Worker(
        node,
        Membership.join(node.rpc(), configuration.threadCount(), configuration.coordinators()));
  }

  @Override
  public void close() {
    announcements.close();
    node.close();
  }
}
