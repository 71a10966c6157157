package io.wharf.server.protocol;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of SCRAM-SHA-256 (RFC 5802, RFC 7677) without channel binding. Thread-safe. */
final class ScramAuthenticator {
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final int ITERATION_COUNT = 4096;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<bare>c=(?<header>[^,]+),r=(?<nonce>[^,]+)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final SecureRandom random = new SecureRandom();
  private final byte[] salt = new byte[16];
  private final byte[] storedKey;
  private final byte[] serverKey;

  ScramAuthenticator(String password) {
    random.nextBytes(salt);
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    storedKey =
        ScramFunctions.storedKey(
            SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword));
    serverKey = ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword);
  }

  /** Runs the exchange, and throws 28P01 unless the client proves that it knows the password. */
  void authenticate(String user, Supplier<FrontendMessage> input, MessageWriter writer) {
    writer.writeAuthentication(SASL, SCRAM_SHA_256.getName() + "\0\0");
    writer.flush();
    FrontendMessage initialResponse = input.get();
    if (!initialResponse.readString().equals(SCRAM_SHA_256.getName())) {
      throw createMalformedError();
    }
    Matcher first = matchResponse(CLIENT_FIRST, initialResponse, initialResponse.readInt());
    String nonce = first.group("nonce") + ScramFunctions.nonce(24, random);
    String serverFirst = "r=" + nonce + ",s=" + encodeBase64(salt) + ",i=" + ITERATION_COUNT;
    writer.writeAuthentication(SASL_CONTINUE, serverFirst);
    writer.flush();

    FrontendMessage response = input.get();
    Matcher last = matchResponse(CLIENT_FINAL, response, response.getBody().length);
    if (!last.group("nonce").equals(nonce)
        || !last.group("header").equals(encodeBase64(first.group("header").getBytes(UTF_8)))) {
      throw createMalformedError();
    }
    String transcript = first.group("bare") + "," + serverFirst + "," + last.group("bare");
    if (!ScramFunctions.verifyClientProof(
        SCRAM_SHA_256, Base64.getDecoder().decode(last.group("proof")), storedKey, transcript)) {
      throw WharfException.format(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", user);
    }
    writer.writeAuthentication(
        SASL_FINAL,
        "v=" + encodeBase64(ScramFunctions.serverSignature(SCRAM_SHA_256, serverKey, transcript)));
  }

  private static Matcher matchResponse(Pattern pattern, FrontendMessage message, int length) {
    Matcher matcher =
        pattern.matcher(new String(message.getBody(), message.skipBytes(length), length, UTF_8));
    if (message.getType() != 'p' || !matcher.matches()) {
      throw createMalformedError();
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static WharfException createMalformedError() {
    return new WharfException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM-SHA-256 message");
  }
}
