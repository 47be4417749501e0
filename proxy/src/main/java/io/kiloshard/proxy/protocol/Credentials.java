package io.kiloshard.proxy.protocol;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** The SCRAM verifiers of the configured users, derived once at start-up. */
final class Credentials {
  private static final int SALT_BYTES = 16;

  private final ClusterConfig config;
  private final Map<String, ScramServer.Verifier> verifiers = new HashMap<>();

  Credentials(ClusterConfig config) {
    this.config = config;
    for (UserConfig user : config.users()) {
      verifiers.put(
          user.name(), ScramServer.Verifier.derive(user.password(), deriveSalt(user.name())));
    }
  }

  /** An unknown user gets an exchange that cannot be told from one with a wrong password. */
  ScramServer startExchange(String user) {
    byte[] unknownKey = HexFormat.of().parseHex(config.deriveSecret("scram-unknown-user"));
    return new ScramServer(
        user,
        verifiers.getOrDefault(
            user, new ScramServer.Verifier(deriveSalt(user), unknownKey, unknownKey)));
  }

  /** All proxies use the same salt, so that a client can cache its salted password. */
  private byte[] deriveSalt(String user) {
    return HexFormat.of().parseHex(config.deriveSecret("scram-salt:" + user), 0, 2 * SALT_BYTES);
  }
}
