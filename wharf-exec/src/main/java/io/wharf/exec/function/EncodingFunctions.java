package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.KeyedHash;
import io.wharf.text.ByteaText;
import io.wharf.text.TextBuffer;
import io.wharf.type.Value;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/** Digests, and conversions between bytes and text. */
final class EncodingFunctions {
  private static final Base64.Encoder BASE64_LINES = Base64.getMimeEncoder(76, new byte[] {'\n'});

  private EncodingFunctions() {}

  /** Returns a function whose result is the digest, in hexadecimal if the result type is text. */
  static RowFunction createDigest(String algorithm) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    return call -> {
      digest.update(call.getData(0), call.getStart(0), call.getByteCount(0));
      byte[] hash = digest.digest();
      if (call.getResultType().isString()) {
        ByteaText.encodeHex(hash, 0, hash.length, call.startBuffer());
        call.returnBuffer();
      } else {
        call.returnBytes(hash);
      }
    };
  }

  static RowFunction createKeyedHash() {
    ParsedArgument<KeyedHash> hashers = new ParsedArgument<>(0, KeyedHash::new);
    return call -> {
      Value.Int128Value hash =
          hashers.getValue(call).hashBytes(call.getData(1), call.getStart(1), call.getByteCount(1));
      call.returnWords(call.getAccumulator().set(hash.high(), hash.low()));
    };
  }

  static void convertCodePoint(Invocation call) {
    int codePoint = call.getInt(0);
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw WharfException.format(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "character number %d is not valid in text",
          codePoint);
    }
    call.returnString(Character.toString(codePoint));
  }

  static void encode(Invocation call) {
    TextBuffer result = call.startBuffer();
    switch (call.getString(1).toLowerCase(Locale.ROOT)) {
      case "hex" -> ByteaText.encodeHex(call.getData(0), call.getStart(0), call.getEnd(0), result);
      case "escape" ->
          ByteaText.encodeEscape(call.getData(0), call.getStart(0), call.getEnd(0), result);
      case "base64" -> {
        result.append(
            BASE64_LINES.encodeToString(
                Arrays.copyOfRange(call.getData(0), call.getStart(0), call.getEnd(0))));
        // PostgreSQL ends every full line of 57 input bytes, the last one too.
        if (call.getByteCount(0) > 0 && call.getByteCount(0) % 57 == 0) {
          result.appendByte('\n');
        }
      }
      default -> throw createEncodingError(call);
    }
    call.returnBuffer();
  }

  static void decode(Invocation call) {
    TextBuffer result = call.startBuffer();
    switch (call.getString(1).toLowerCase(Locale.ROOT)) {
      case "hex" -> ByteaText.decodeHex(call.getData(0), call.getStart(0), call.getEnd(0), result);
      case "escape" ->
          ByteaText.decodeEscape(call.getData(0), call.getStart(0), call.getEnd(0), result);
      case "base64" -> {
        byte[] bytes = decodeBase64(call.getString(0));
        result.append(bytes, 0, bytes.length);
      }
      default -> throw createEncodingError(call);
    }
    call.returnBuffer();
  }

  private static byte[] decodeBase64(String text) {
    String symbols = text.replaceAll("[ \\t\\r\\n]", "");
    if (symbols.length() % 4 != 0) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid base64 sequence: its length %d is not a multiple of 4, so it is truncated or lacks padding",
          symbols.length());
    }
    try {
      return Base64.getDecoder().decode(symbols);
    } catch (IllegalArgumentException e) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid base64 sequence: " + e.getMessage(), e);
    }
  }

  private static WharfException createEncodingError(Invocation call) {
    return WharfException.format(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"%s\"", call.getString(1));
  }
}
