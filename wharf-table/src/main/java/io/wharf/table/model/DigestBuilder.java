package io.wharf.table.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** Computes 128 bits of the SHA-256 of a sequence of strings, or of a stream. */
public final class DigestBuilder {
  private static final int DIGEST_BYTES = 16;

  private final MessageDigest digest;

  public DigestBuilder() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }

  public static String computeDigest(String... parts) {
    DigestBuilder builder = new DigestBuilder();
    List.of(parts).forEach(builder::addText);
    return builder.build();
  }

  /** Returns the SHA-256 of the UTF-8 of {@code text}. */
  public static byte[] computeBytes(String text) {
    return new DigestBuilder().digest.digest(text.getBytes(UTF_8));
  }

  /** The byte 0xFF ends {@code text}, since UTF-8 never contains it. */
  public void addText(String text) {
    digest.update(text.getBytes(UTF_8));
    digest.update((byte) 0xFF);
  }

  /** Adds UTF-8 to the text that the next {@link #addText} ends. */
  public void addTextPart(byte[] part) {
    digest.update(part);
  }

  /** Returns a stream that adds the bytes that are read through it. */
  public InputStream wrapStream(InputStream input) {
    return new DigestInputStream(input, digest);
  }

  public String build() {
    return Base64.getEncoder()
        .withoutPadding()
        .encodeToString(Arrays.copyOf(digest.digest(), DIGEST_BYTES));
  }
}
