package io.wharf.rpc;

/** The reply to a request that returns nothing. */
public enum Acknowledgement {
  INSTANCE
}
