package io.kiloshard.pgwire.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.ScramKeys;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
public final class ScramServer {

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+).*)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=[^,]*,r=[^,]*),p=([A-Za-z0-9+/]{43}=)");

  private final String user;
  private final ScramKeys keys;
  private String transcript = "";
  private String expectedFinalPrefix = "";

  public ScramServer(String user, ScramKeys keys) {
    this.user = user;
    this.keys = keys;
  }

  public String handleClientFirst(String message) {
    Matcher matcher = matchMessage(CLIENT_FIRST, message);
    byte[] serverNonce = new byte[18];
    RANDOM.nextBytes(serverNonce);
    String nonce = matcher.group(3) + encodeBase64(serverNonce);
    String reply = "r=" + nonce + ",s=" + encodeBase64(keys.salt()) + ",i=" + keys.iterationCount();
    expectedFinalPrefix = "c=" + encodeBase64(matcher.group(1).getBytes(UTF_8)) + ",r=" + nonce;
    transcript = matcher.group(2) + "," + reply + "," + expectedFinalPrefix;
    return reply;
  }

  public String handleClientFinal(String message) {
    Matcher matcher = matchMessage(CLIENT_FINAL, message);
    if (!matcher.group(1).equals(expectedFinalPrefix)
        || !keys.verifyClientProof(Base64.getDecoder().decode(matcher.group(2)), transcript)) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + '"');
    }
    return "v=" + encodeBase64(keys.computeServerSignature(transcript));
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
