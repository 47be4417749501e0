package io.kiloshard.pgwire.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.ScramKeys;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
public final class ScramServer {

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+).*)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=[^,]*,r=[^,]*),p=([A-Za-z0-9+/]{43}=)");

  private final String user;
  private final List<ScramKeys> acceptedKeys;
  private String transcript = "";
  private String expectedFinalPrefix = "";

  /** All of {@code acceptedKeys} must have the same salt and iteration count. */
  public ScramServer(String user, List<ScramKeys> acceptedKeys) {
    this.user = user;
    this.acceptedKeys = acceptedKeys;
  }

  public String handleClientFirst(String message) {
    Matcher matcher = matchMessage(CLIENT_FIRST, message);
    byte[] serverNonce = new byte[18];
    RANDOM.nextBytes(serverNonce);
    String nonce = matcher.group(3) + encodeBase64(serverNonce);
    ScramKeys keys = acceptedKeys.getFirst();
    String reply = "r=" + nonce + ",s=" + encodeBase64(keys.salt()) + ",i=" + keys.iterationCount();
    expectedFinalPrefix = "c=" + encodeBase64(matcher.group(1).getBytes(UTF_8)) + ",r=" + nonce;
    transcript = matcher.group(2) + "," + reply + "," + expectedFinalPrefix;
    return reply;
  }

  public String handleClientFinal(String message) {
    Matcher matcher = matchMessage(CLIENT_FINAL, message);
    byte[] proof = Base64.getDecoder().decode(matcher.group(2));
    for (ScramKeys keys : acceptedKeys) {
      if (matcher.group(1).equals(expectedFinalPrefix)
          && keys.verifyClientProof(proof, transcript)) {
        return "v=" + encodeBase64(keys.computeServerSignature(transcript));
      }
    }
    throw new SqlException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + '"');
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
