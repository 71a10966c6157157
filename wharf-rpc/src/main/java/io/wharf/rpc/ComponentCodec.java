package io.wharf.rpc;

/** Writes and reads the values of one declared type. Thread-safe. */
interface ComponentCodec {
  void write(Object value, MessageOutput output);

  Object read(MessageInput input);
}
