package io.wharf.protocol.admin;

import io.wharf.rpc.Request;

/**
 * Like {@link DrainNode}, but a worker then deletes its caches, and its registration in the store.
 * The reply confirms both.
 */
public record DecommissionNode() implements Request<Integer> {}
