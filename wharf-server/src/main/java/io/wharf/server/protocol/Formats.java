package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** The format codes of a Bind message: none for text, one for all values, or one for each. */
record Formats(boolean[] binaryFlags) {
  static final Formats TEXT = new Formats(new boolean[0]);
  static final Formats BINARY = new Formats(new boolean[] {true});

  static Formats read(FrontendMessage message) {
    boolean[] binaryFlags = new boolean[message.readUnsignedShort()];
    for (int i = 0; i < binaryFlags.length; i++) {
      int code = message.readUnsignedShort();
      if (code > 1) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: %d", code);
      }
      binaryFlags[i] = code == 1;
    }
    return new Formats(binaryFlags);
  }

  void requireCount(int valueCount, String valueName) {
    if (binaryFlags.length > 1 && binaryFlags.length != valueCount) {
      throw WharfException.format(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d formats but %d %s",
          binaryFlags.length,
          valueCount,
          valueName);
    }
  }

  boolean isBinary(int index) {
    return binaryFlags.length > 0 && binaryFlags[binaryFlags.length == 1 ? 0 : index];
  }
}
