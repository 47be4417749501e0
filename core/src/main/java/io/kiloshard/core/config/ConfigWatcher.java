package io.kiloshard.core.config;

import io.kiloshard.core.concurrent.PeriodicTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the users, the nodes and the extensions in a running node's configuration file. */
public final class ConfigWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatcher.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Path file;
  private final Consumer<ClusterConfig> listener;

  /** Pooled backends keep the rights of their login, so only a restart can change these. */
  private final Map<String, AccessLevel> accessByUser = new HashMap<>();

  private ClusterConfig config;
  private byte[] previousContent = {};
  private byte[] appliedContent = {};

  ConfigWatcher(Path file, ClusterConfig config, Consumer<ClusterConfig> listener) {
    this.file = file;
    this.config = config;
    this.listener = listener;
    config.users().forEach(user -> accessByUser.put(user.name(), user.access()));
  }

  /**
   * Calls {@code listener} with {@code config} and those sections of the file, after each change.
   */
  public static void startWatching(
      Path file, ClusterConfig config, Consumer<ClusterConfig> listener) {
    new PeriodicTask(INTERVAL, new ConfigWatcher(file, config, listener)::checkFile)
        .startThread("config-reload");
  }

  /** Throws if the file is invalid, which changes nothing. */
  void checkFile() throws IOException {
    byte[] content = Files.readAllBytes(file);
    // A file that is being written can be valid and lack users, so it must be the same twice.
    boolean isStable = Arrays.equals(content, previousContent);
    previousContent = content;
    if (!isStable || Arrays.equals(content, appliedContent)) {
      return;
    }
    ClusterConfig changed = ConfigFile.readConfig(file);
    if (!Arrays.equals(content, Files.readAllBytes(file))) {
      return;
    }
    List<UserConfig> users =
        changed.users().stream().filter(this::canAdmitUser).map(this::keepAccess).toList();
    ClusterConfig reloaded =
        config.withUsers(users).withNodes(changed.nodes()).withExtensions(changed.extensions());
    if (!reloaded.equals(config)) {
      config = reloaded;
      listener.accept(config);
      LOG.info("Reloaded the users {} from {}", users, file);
    }
    appliedContent = content;
  }

  /** A removed user that returns with another access level would get its former rights. */
  private boolean canAdmitUser(UserConfig user) {
    if (config.findUser(user.name()).isPresent()
        || accessByUser.getOrDefault(user.name(), user.access()) == user.access()) {
      return true;
    }
    LOG.warn(
        "User {} had another access level, and cannot log in until this node restarts",
        user.name());
    return false;
  }

  private UserConfig keepAccess(UserConfig user) {
    AccessLevel access = accessByUser.computeIfAbsent(user.name(), _ -> user.access());
    if (access != user.access()) {
      LOG.warn("User {} keeps access {} until this node restarts", user.name(), access);
    }
    return new UserConfig(user.name(), user.password(), access, user.previousPassword());
  }
}
