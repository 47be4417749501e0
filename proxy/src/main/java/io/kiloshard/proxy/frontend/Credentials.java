package io.kiloshard.proxy.frontend;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.pgwire.ScramKeys;
import io.kiloshard.pgwire.server.ScramServer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** The SCRAM keys of the configured users, derived once at start-up. */
final class Credentials {
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;

  private final ClusterConfig config;
  private final Map<String, List<ScramKeys>> keysByUser = new HashMap<>();

  Credentials(ClusterConfig config) {
    this.config = config;
    config.users().forEach(user -> addUser(user.name(), user.listPasswords()));
    addUser(ClusterConfig.IMPORT_USER_NAME, List.of(config.deriveImportPassword()));
  }

  private void addUser(String name, List<String> passwords) {
    keysByUser.put(
        name,
        passwords.stream()
            .map(password -> ScramKeys.deriveKeys(password, deriveSalt(name), ITERATION_COUNT))
            .toList());
  }

  /** An unknown user gets an exchange that cannot be told from one with a wrong password. */
  ScramServer startExchange(String user) {
    byte[] unknownKey = HexFormat.of().parseHex(config.deriveSecret("scram-unknown-user"));
    return new ScramServer(
        user,
        keysByUser.getOrDefault(
            user, List.of(new ScramKeys(deriveSalt(user), ITERATION_COUNT, unknownKey))));
  }

  /** All proxies use the same salt, so that a client can cache its salted password. */
  private byte[] deriveSalt(String user) {
    return HexFormat.of().parseHex(config.deriveSecret("scram-salt:" + user), 0, 2 * SALT_BYTES);
  }
}
