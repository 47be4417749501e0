package io.kiloshard.pgwire.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.ScramKeys;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The client side of one SCRAM-SHA-256 exchange (RFC 7677), without channel binding. */
final class ScramClient {

  private static final Pattern SERVER_FIRST = Pattern.compile("r=([^,]+),(s=([^,]+),i=(\\d{1,7}))");

  /** A password with its last derived key, which takes milliseconds to compute. Thread-safe. */
  static final class Password {
    private final String text;
    private String derivation = "";
    private @Nullable ScramKeys keys;

    Password(String text) {
      this.text = text;
    }

    /** Answers the MD5 challenge of a server that has no SCRAM, such as ShardingSphere-Proxy. */
    String computeMd5Response(String user, byte[] salt) throws GeneralSecurityException {
      MessageDigest md5 = MessageDigest.getInstance("MD5");
      md5.update(
          HexFormat.of().formatHex(md5.digest((text + user).getBytes(UTF_8))).getBytes(UTF_8));
      return "md5" + HexFormat.of().formatHex(md5.digest(salt));
    }

    private synchronized ScramKeys deriveKeys(Matcher serverFirst) {
      if (keys == null || !derivation.equals(serverFirst.group(2))) {
        keys =
            ScramKeys.deriveKeys(
                text,
                Base64.getDecoder().decode(serverFirst.group(3)),
                Integer.parseInt(serverFirst.group(4)));
        derivation = serverFirst.group(2);
      }
      return keys;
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
    ScramKeys keys = password.deriveKeys(matcher);
    String withoutProof = "c=biws,r=" + matcher.group(1);
    String transcript = "n=,r=" + nonce + "," + serverFirst + "," + withoutProof;
    byte[] proof = keys.computeClientProof(transcript);
    expectedServerFinal =
        "v=" + Base64.getEncoder().encodeToString(keys.computeServerSignature(transcript));
    return withoutProof + ",p=" + Base64.getEncoder().encodeToString(proof);
  }

  void verifyServer(String serverFinal) {
    if (!serverFinal.equals(expectedServerFinal)) {
      throw new SqlException(SqlState.INVALID_PASSWORD, "the server's SCRAM signature is wrong");
    }
  }
}
