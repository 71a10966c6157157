package io.wharf.rpc;

/** A record whose reply has type {@code R}. It must implement this interface directly. */
@SuppressWarnings("UnusedTypeParameter") // R is read by reflection, and types the result of a call.
public interface Request<R> {}
