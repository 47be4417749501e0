package io.kiloshard.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;

/** The keys that SCRAM-SHA-256 (RFC 5802, RFC 7677) derives from a password. */
public record ScramKeys(byte[] salt, int iterationCount, byte[] saltedPassword) {
  public static final String MECHANISM = "SCRAM-SHA-256";

  /** Takes milliseconds, so callers keep the result. */
  public static ScramKeys deriveKeys(String password, byte[] salt, int iterationCount) {
    return new ScramKeys(
        salt,
        iterationCount,
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount));
  }

  public boolean verifyClientProof(byte[] proof, String transcript) {
    byte[] clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
    return ScramFunctions.verifyClientProof(
        SCRAM_SHA_256, proof, ScramFunctions.storedKey(SCRAM_SHA_256, clientKey), transcript);
  }

  public byte[] computeServerSignature(String transcript) {
    return ScramFunctions.serverSignature(
        SCRAM_SHA_256, ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword), transcript);
  }
}
