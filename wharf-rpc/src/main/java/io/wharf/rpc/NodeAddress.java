package io.wharf.rpc;

/** The address at which peers reach a node. It is also the node's identity. */
public record NodeAddress(String host, int port) implements Comparable<NodeAddress> {
  /** Parses {@code host:port}. */
  public static NodeAddress parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String portText = text.substring(separatorIndex + 1);
    if (separatorIndex <= 0
        || !portText.matches("\\d{1,5}")
        || Integer.parseInt(portText) > 65535) {
      throw new IllegalArgumentException(
          "invalid node address \"" + text + "\": expected host:port");
    }
    return new NodeAddress(text.substring(0, separatorIndex), Integer.parseInt(portText));
  }

  @Override
  public int compareTo(NodeAddress other) {
    int order = host.compareTo(other.host);
    return order != 0 ? order : Integer.compare(port, other.port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
