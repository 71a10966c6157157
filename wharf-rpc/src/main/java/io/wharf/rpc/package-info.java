/**
 * Calls between nodes. A message is a record, and its class is its schema. {@link
 * io.wharf.rpc.RpcNode} multiplexes calls over one authenticated connection to each peer; {@link
 * io.wharf.rpc.Membership} tracks the workers that a coordinator can reach.
 */
@NullMarked
package io.wharf.rpc;

import org.jspecify.annotations.NullMarked;
