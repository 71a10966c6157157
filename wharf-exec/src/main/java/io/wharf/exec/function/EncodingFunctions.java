package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ByteaText;
import io.wharf.text.TextBuffer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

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
        call.returnString(HexFormat.of().formatHex(hash));
      } else {
        call.returnBytes(hash);
      }
    };
  }

  static RowFunction createKeyedHash() {
    ParsedArgument<Mac> macs = new ParsedArgument<>(0, EncodingFunctions::createMac);
    return call -> {
      Mac mac = macs.getValue(call);
      mac.update(call.getData(1), call.getStart(1), call.getByteCount(1));
      ByteBuffer hash = ByteBuffer.wrap(mac.doFinal());
      call.returnWords(call.getAccumulator().set(hash.getLong(), hash.getLong()));
    };
  }

  private static Mac createMac(String secret) {
    if (secret.isEmpty()) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "the key of keyed_hash must not be empty");
    }
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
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
    try {
      return Base64.getDecoder().decode(text.replaceAll("\\s", ""));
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
