package io.kiloshard.proxy.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The server side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
final class ScramServer {
  private static final int ITERATION_COUNT = 4096;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+).*)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=[^,]*,r=[^,]*),p=([A-Za-z0-9+/]{43}=)");

  /** What the server knows of a password. */
  record Verifier(byte[] salt, byte[] clientKey, byte[] serverKey) {
    static Verifier derive(String password, byte[] salt) {
      try {
        var spec =
            new PBEKeySpec(
                Normalizer.normalize(password, Normalizer.Form.NFKC).toCharArray(),
                salt,
                ITERATION_COUNT,
                256);
        byte[] salted =
            SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded();
        return new Verifier(
            salt, computeHmac(salted, "Client Key"), computeHmac(salted, "Server Key"));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("SHA-256 is unavailable", e);
      }
    }
  }

  private final String user;
  private final Verifier verifier;
  private String transcript = "";
  private String expectedFinalPrefix = "";

  ScramServer(String user, Verifier verifier) {
    this.user = user;
    this.verifier = verifier;
  }

  String handleClientFirst(String message) {
    Matcher matcher = matchMessage(CLIENT_FIRST, message);
    byte[] serverNonce = new byte[18];
    RANDOM.nextBytes(serverNonce);
    String nonce = matcher.group(3) + encodeBase64(serverNonce);
    String reply = "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + ITERATION_COUNT;
    expectedFinalPrefix = "c=" + encodeBase64(matcher.group(1).getBytes(UTF_8)) + ",r=" + nonce;
    transcript = matcher.group(2) + "," + reply + "," + expectedFinalPrefix;
    return reply;
  }

  String handleClientFinal(String message) {
    Matcher matcher = matchMessage(CLIENT_FINAL, message);
    try {
      byte[] expectedProof =
          computeHmac(
              MessageDigest.getInstance("SHA-256").digest(verifier.clientKey()), transcript);
      for (int index = 0; index < expectedProof.length; index++) {
        expectedProof[index] ^= verifier.clientKey()[index];
      }
      if (!matcher.group(1).equals(expectedFinalPrefix)
          || !MessageDigest.isEqual(expectedProof, Base64.getDecoder().decode(matcher.group(2)))) {
        throw new SqlException(
            SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + '"');
      }
      return "v=" + encodeBase64(computeHmac(verifier.serverKey(), transcript));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw MessageDecoder.createViolation("malformed SCRAM message");
    }
    return matcher;
  }

  private static byte[] computeHmac(byte[] key, String data) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(data.getBytes(UTF_8));
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
