package io.wharf.rpc;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.jspecify.annotations.Nullable;

/** A value that many messages share, and that is serialized at most once. Thread-safe. */
public final class Encoded<T> {
  /** At least one of these is not null. */
  @GuardedBy("this")
  private @Nullable T value;

  @GuardedBy("this")
  private byte @Nullable [] bytes;

  private Encoded(@Nullable T value, byte @Nullable [] bytes) {
    this.value = value;
    this.bytes = bytes;
  }

  public static <T> Encoded<T> of(T value) {
    return new Encoded<>(value, null);
  }

  static <T> Encoded<T> fromSerialized(byte[] bytes) {
    return new Encoded<>(null, bytes);
  }

  public synchronized T getValue(Class<T> valueClass) {
    if (value == null) {
      value = MessageCodec.decode(requireNonNull(bytes), valueClass);
    }
    return value;
  }

  synchronized byte[] toSerialized() {
    if (bytes == null) {
      bytes = MessageCodec.encode(requireNonNull(value));
    }
    return bytes;
  }
}
