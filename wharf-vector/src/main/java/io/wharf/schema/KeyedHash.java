package io.wharf.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Value;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The hash of tombstones: the first 128 bits of HMAC-SHA-256. Not thread-safe. */
public final class KeyedHash {
  private final Mac mac;

  public KeyedHash(String secret) {
    if (secret.isEmpty()) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "the key of keyed_hash must not be empty");
    }
    try {
      mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the tombstone of an erase key, which is the hash of its text. */
  public Value hashKey(Value key) {
    byte[] text =
        switch (key) {
          case Value.LongValue(long number) -> Long.toString(number).getBytes(UTF_8);
          case Value.Int128Value(long high, long low) ->
              new UUID(high, low).toString().getBytes(UTF_8);
          case Value.BytesValue(byte[] bytes) -> bytes;
          default -> throw new IllegalArgumentException("an erase key is " + key.getClass());
        };
    return hashBytes(text, 0, text.length);
  }

  public Value.Int128Value hashBytes(byte[] bytes, int offset, int length) {
    mac.update(bytes, offset, length);
    ByteBuffer hash = ByteBuffer.wrap(mac.doFinal());
    return new Value.Int128Value(hash.getLong(), hash.getLong());
  }
}
