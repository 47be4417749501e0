package io.kiloshard.pgwire.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramException;
import io.kiloshard.pgwire.ScramKeys;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A password with its last SCRAM key, which takes milliseconds to derive. Thread-safe. */
final class Password {
  private final String text;
  private @Nullable ScramKeys keys;

  Password(String text) {
    this.text = text;
  }

  /** Answers the MD5 challenge of a server that has no SCRAM, such as ShardingSphere-Proxy. */
  String computeMd5Response(String user, byte[] salt) throws GeneralSecurityException {
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    md5.update(HexFormat.of().formatHex(md5.digest((text + user).getBytes(UTF_8))).getBytes(UTF_8));
    return "md5" + HexFormat.of().formatHex(md5.digest(salt));
  }

  /** Returns a client that has sent its first message with {@code nonce} and read the reply. */
  ScramClient resumeExchange(String nonce, String serverFirst) throws ScramException {
    // The library takes a cached key only at construction, when it must be known to fit the salt.
    ScramClient client =
        ScramClient.builder()
            .advertisedMechanisms(List.of(ScramKeys.MECHANISM))
            .username("*")
            .saltedPassword(
                deriveKeys(ServerFirstMessage.parseFrom(serverFirst, nonce)).saltedPassword())
            .nonceSupplier(() -> nonce)
            .build();
    client.clientFirstMessage();
    client.serverFirstMessage(serverFirst);
    return client;
  }

  private synchronized ScramKeys deriveKeys(ServerFirstMessage message) {
    byte[] salt = Base64.getDecoder().decode(message.getSalt());
    if (keys == null
        || !Arrays.equals(keys.salt(), salt)
        || keys.iterationCount() != message.getIterationCount()) {
      keys = ScramKeys.deriveKeys(text, salt, message.getIterationCount());
    }
    return keys;
  }
}
