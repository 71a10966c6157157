package io.wharf.simulator;

import java.util.concurrent.ThreadLocalRandom;

/**
 * What a server does wrong. Each request draws its faults independently.
 *
 * @param readLatencyMillis added to every GET request
 * @param writeLatencyMillis added to every other request
 * @param errorPercent of requests fail with status 503, or with an error inside a 200 reply
 * @param lostReplyPercent of requests are executed, and their connection is closed without a reply
 * @param delayPercent of requests wait {@code delayMillis} before they are executed, and as many
 *     before their reply
 */
public record StoreFaults(
    long readLatencyMillis,
    long writeLatencyMillis,
    double errorPercent,
    double lostReplyPercent,
    double delayPercent,
    long delayMillis) {
  public static final StoreFaults NONE = new StoreFaults(0, 0, 0, 0, 0, 0);

  long getLatencyMillis(String method) {
    return method.equals("GET") ? readLatencyMillis : writeLatencyMillis;
  }

  boolean drawError() {
    return draw(errorPercent);
  }

  boolean drawLostReply() {
    return draw(lostReplyPercent);
  }

  long drawDelayMillis() {
    return draw(delayPercent) ? delayMillis : 0;
  }

  private static boolean draw(double percent) {
    return ThreadLocalRandom.current().nextDouble(100) < percent;
  }
}
