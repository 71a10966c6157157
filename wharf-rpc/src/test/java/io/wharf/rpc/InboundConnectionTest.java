package io.wharf.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundConnectionTest {
  @Test
  void payloadIsUnreachableWhileItsHandlerRuns() {
    List<Runnable> tasks = new ArrayList<>();
    List<Boolean> collectionResults = new ArrayList<>();
    InboundConnection connection =
        new InboundConnection(
            _ -> tasks::add,
            frame -> {
              WeakReference<byte[]> payload = new WeakReference<>(frame.payload());
              return () -> {
                System.gc();
                collectionResults.add(payload.refersTo(null));
                return Unpooled.EMPTY_BUFFER;
              };
            });
    receiveRequest(connection);

    tasks.getFirst().run();

    assertThat(collectionResults).containsExactly(true);
  }

  private static void receiveRequest(InboundConnection connection) {
    connection.handleFrame(
        new EmbeddedChannel(), new Frame(Frame.Kind.REQUEST, 1, "request", new byte[100]));
  }
}
