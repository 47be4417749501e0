package io.kiloshard.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.saslprep.SASLprep;
import io.kiloshard.core.crypto.Hmac;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** The keys that SCRAM-SHA-256 (RFC 5802, RFC 7677) derives from a password. */
public record ScramKeys(byte[] salt, int iterationCount, byte[] saltedPassword) {
  public static final String MECHANISM = "SCRAM-SHA-256";

  /** Takes milliseconds, so callers keep the result. */
  public static ScramKeys deriveKeys(String password, byte[] salt, int iterationCount) {
    char[] normalized = preparePassword(password);
    try {
      return new ScramKeys(
          salt,
          iterationCount,
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(normalized, salt, iterationCount, 256))
              .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", e);
    }
  }

  public byte[] computeClientProof(String transcript) throws GeneralSecurityException {
    byte[] proof = computeHmac(saltedPassword, "Client Key");
    byte[] signature = computeHmac(MessageDigest.getInstance("SHA-256").digest(proof), transcript);
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    return proof;
  }

  public byte[] computeServerSignature(String transcript) throws GeneralSecurityException {
    return computeHmac(computeHmac(saltedPassword, "Server Key"), transcript);
  }

  private static byte[] computeHmac(byte[] key, String message) {
    return Hmac.computeHmac(key, message.getBytes(UTF_8));
  }

  /** As PostgreSQL does, this uses the password unchanged if SASLprep rejects it. */
  private static char[] preparePassword(String password) {
    try {
      return new SASLprep().prepareStored(password.toCharArray());
    } catch (IllegalArgumentException prohibited) {
      return password.toCharArray();
    }
  }
}
