package io.kiloshard.pgwire.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The client side of one SCRAM-SHA-256 exchange (RFC 7677), without channel binding. */
final class ScramClient {
  static final String MECHANISM = "SCRAM-SHA-256";

  private static final Pattern SERVER_FIRST = Pattern.compile("r=([^,]+),(s=([^,]+),i=(\\d{1,7}))");

  /** A password with its last derived key, which takes milliseconds to compute. Thread-safe. */
  static final class Password {
    private final String text;
    private String derivation = "";
    private byte[] saltedPassword = {};

    Password(String text) {
      this.text = text;
    }

    private synchronized byte[] deriveKey(Matcher serverFirst) throws GeneralSecurityException {
      if (!derivation.equals(serverFirst.group(2))) {
        var spec =
            new PBEKeySpec(
                text.toCharArray(),
                Base64.getDecoder().decode(serverFirst.group(3)),
                Integer.parseInt(serverFirst.group(4)),
                256);
        saltedPassword =
            SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded();
        derivation = serverFirst.group(2);
      }
      return saltedPassword;
    }
  }

  private final Password password;
  private final String nonce = UUID.randomUUID().toString();
  private @Nullable String expectedServerFinal;

  ScramClient(Password password) {
    this.password = password;
  }

  String createFirstMessage() {
    return "n,,n=,r=" + nonce;
  }

  String createFinalMessage(String serverFirst) throws GeneralSecurityException {
    Matcher matcher = SERVER_FIRST.matcher(serverFirst);
    if (!matcher.matches() || !matcher.group(1).startsWith(nonce)) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid SCRAM challenge");
    }
    byte[] saltedPassword = password.deriveKey(matcher);
    String withoutProof = "c=biws,r=" + matcher.group(1);
    String transcript = "n=,r=" + nonce + "," + serverFirst + "," + withoutProof;
    byte[] proof = computeHmac(saltedPassword, "Client Key");
    byte[] signature = computeHmac(MessageDigest.getInstance("SHA-256").digest(proof), transcript);
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    expectedServerFinal =
        "v="
            + Base64.getEncoder()
                .encodeToString(computeHmac(computeHmac(saltedPassword, "Server Key"), transcript));
    return withoutProof + ",p=" + Base64.getEncoder().encodeToString(proof);
  }

  void verifyServer(String serverFinal) {
    if (!serverFinal.equals(expectedServerFinal)) {
      throw new SqlException(SqlState.INVALID_PASSWORD, "the server's SCRAM signature is wrong");
    }
  }

  private static byte[] computeHmac(byte[] key, String message) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    return mac.doFinal(message.getBytes(UTF_8));
  }
}
