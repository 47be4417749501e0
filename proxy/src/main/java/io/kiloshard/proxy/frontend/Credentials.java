package io.kiloshard.proxy.frontend;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.pgwire.ScramKeys;
import io.kiloshard.pgwire.server.ScramServer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** The SCRAM keys of the configured users. Thread-safe. */
final class Credentials {
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;

  private final ClusterConfig config;
  private volatile Map<String, List<ScramKeys>> keysByUser = Map.of();

  Credentials(ClusterConfig config) {
    this.config = config;
    reloadUsers(config.users());
  }

  /** Derives keys, which takes milliseconds for each password. */
  void reloadUsers(List<UserConfig> users) {
    Map<String, List<ScramKeys>> keys = new HashMap<>();
    users.forEach(user -> keys.put(user.name(), deriveKeys(user.name(), user.listPasswords())));
    String importer = ClusterConfig.IMPORT_USER_NAME;
    keys.put(importer, deriveKeys(importer, List.of(config.deriveImportPassword())));
    keysByUser = keys;
  }

  boolean hasUser(String name) {
    return keysByUser.containsKey(name);
  }

  private List<ScramKeys> deriveKeys(String name, List<String> passwords) {
    return passwords.stream()
        .map(password -> ScramKeys.deriveKeys(password, deriveSalt(name), ITERATION_COUNT))
        .toList();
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
