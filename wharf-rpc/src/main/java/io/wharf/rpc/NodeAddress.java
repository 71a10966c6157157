package io.wharf.rpc;

/** The address at which peers reach a node. It is also the node's identity. */
public record NodeAddress(String host, int port) {
  /** Parses {@code host:port}. */
  public static NodeAddress parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    if (separatorIndex <= 0 || !text.substring(separatorIndex + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException(
          "invalid node address \"" + text + "\": expected host:port");
    }
    return new NodeAddress(
        text.substring(0, separatorIndex), Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
